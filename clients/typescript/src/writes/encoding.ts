// A record of pending writes as text.

import { sealed } from "../device/format.js"
import { fromFormat1 } from "./earlier-formats.js"
import type { Saved } from "./saved.js"

const FORMAT = 2

export const encode = (saved: Saved): string => sealed(JSON.stringify({ ...saved, format: FORMAT }))

/** Returns nothing for a record of a later build, and throws if the record is damaged. */
export function decode(owner: string, text: string): Saved | undefined {
  const json = text.slice(text.indexOf(" ") + 1)
  const isSealed = text === sealed(json)
  const content = JSON.parse(isSealed ? json : text)
  if (content.format > FORMAT) return
  return isSealed ? content : fromFormat1(owner, content)
}
