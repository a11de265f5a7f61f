// An app's API for optimistic writes.

import { applyWrite, type Handler, type SentWrite } from "../../src/server.js"
import { source } from "./support.js"

/** As docs/tutorial.md has it. */
export const WRITERS = `CREATE TABLE writers (
  user_id text, writer text, PRIMARY KEY (user_id, writer),
  number int NOT NULL DEFAULT 0, refusals jsonb NOT NULL DEFAULT '{}', written_at timestamptz NOT NULL DEFAULT now())`

/** Makes a `send` for `createWrites`. */
export function sendTo(handlers: Record<string, Handler>) {
  return async (write: SentWrite, { token }: { token?: string }): Promise<Response> => {
    const { sub } = JSON.parse(Buffer.from(token!.split(".")[1]!, "base64url").toString())
    await applyWrite(source, sub, write, handlers)
    return new Response()
  }
}
