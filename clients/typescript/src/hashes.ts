// The hashes by which a client compares its rows with the engine's. docs/protocol.md specifies them.

/** Two words of 32 bits, which are signed here. */
export type Hash = readonly [number, number]

export const PARTS = 4
const rotated = (word: number, bits: number) => (word << bits) | (word >>> (32 - bits))

/** Makes a function that hashes a list of texts with HalfSipHash-1-3, to 64 bits. */
export function hasher([first, second]: Hash): (texts: readonly (string | null | undefined)[]) => Hash {
  const encoder = new TextEncoder()
  let bytes = new Uint8Array(0)
  let words = new Int32Array(0)
  return (texts) => {
    let joined = ""
    for (const text of texts) joined += text == null ? "\0" : `=${text}\0`
    if (words.length < joined.length + 1) {
      words = new Int32Array(2 * joined.length + 1)
      bytes = new Uint8Array(words.buffer)
    }
    const length = encoder.encodeInto(joined, bytes).written
    bytes.fill(0, length, length | 3)[length | 3] = length
    const count = (length >> 2) + 1
    let [a, b, c, d, low] = [first, second ^ 0xee, first ^ 0x6c796765, second ^ 0x74656462, 0]
    // One round follows each word, and then three come before each half of the result.
    for (let at = 0; at < count + 6; at++) {
      const word = at < count ? words[at]! : 0
      if (at === count) c ^= 0xee
      if (at === count + 3) {
        low = b ^ d
        b ^= 0xdd
      }
      d ^= word
      a = (a + b) | 0
      b = rotated(b, 5) ^ a
      c = (c + d) | 0
      d = rotated(d, 8) ^ c
      a = (rotated(a, 16) + d) | 0
      d = rotated(d, 7) ^ a
      c = (c + b) | 0
      b = rotated(b, 13) ^ c
      c = rotated(c, 16)
      a ^= word
    }
    return [low, b ^ d]
  }
}

/** MurmurHash3's finalizer. */
function mix(word: number): number {
  const once = Math.imul(word ^ (word >>> 16), 0x85ebca6b)
  const twice = Math.imul(once ^ (once >>> 13), 0xc2b2ae35)
  return twice ^ (twice >>> 16)
}

const derived = (low: number, high: number, number: number) => mix(low ^ mix((high + number) | 0))

/** Adds a hash to a table of three words for each cell, or takes it out if it is there. */
export function toggle(table: Int32Array, low: number, high: number) {
  const size = table.length / 3 / PARTS
  for (let part = 0; part < PARTS; part++) {
    const at = 3 * (part * size + ((derived(low, high, part) >>> 0) % size))
    table[at]! ^= low
    table[at + 1]! ^= high
    table[at + 2]! ^= derived(low, high, PARTS)
  }
}

/** Empties a table, and returns the hashes that it had. It returns nothing if they are too many to tell apart. */
export function peel(table: Int32Array): Hash[] | undefined {
  const found: Hash[] = []
  for (let before = -1; before < found.length && found.length < table.length;) {
    before = found.length
    for (let at = 0; at < table.length; at += 3) {
      const [low, high] = [table[at]!, table[at + 1]!]
      if (table[at + 2] !== derived(low, high, PARTS)) continue
      found.push([low, high])
      toggle(table, low, high)
    }
  }
  return table.some(Boolean) ? undefined : found
}
