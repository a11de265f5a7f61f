import type { HoldReason } from "./api.js"

/** Why a write cannot be sent now, or is not getting through. */
export class Hold extends Error {
  constructor(
    message: string,
    /** The token is the author's, or nothing says otherwise, so it can at least have the write refused. */
    readonly isAuthors: boolean,
    /** There is none if the hold will end by itself. */
    readonly reason?: HoldReason,
    readonly claims: readonly string[] = [],
  ) {
    super(message)
  }
}
