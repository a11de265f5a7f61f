// TanStack DB changes case as JavaScript does, whereas Postgres follows the column's locale, which may know only ASCII.

export type Case = "lower" | "upper"

/** No later character has a case. */
const LAST_LETTER = 0x1e943
/** Each is a level of nesting, of which a filter can have 64. */
const MAX_REPLACEMENTS = 40

const letters: Partial<Record<Case, [from: string, to: string][]>> = {}

function lettersOf(wanted: Case): [string, string][] {
  const pairs: [string, string][] = []
  for (let code = 0x80; code <= LAST_LETTER; code++) {
    const from = String.fromCodePoint(code)
    const to = wanted === "lower" ? from.toLowerCase() : from.toUpperCase()
    if (to !== from) pairs.push([from, to])
  }
  return pairs
}

/**
 * Writes SQL that changes the case of `sql` as JavaScript does, for the letters that can decide a comparison with the text
 * `other`. It returns nothing if it cannot, as for a sigma, whose lower case depends on its place in the word.
 */
export function inCase(wanted: Case, sql: string, other: string): string | undefined {
  letters[wanted] ??= lettersOf(wanted)
  const pairs = letters[wanted].filter(([, to]) => [...to].some((letter) => other.includes(letter)))
  if (pairs.length > MAX_REPLACEMENTS || /[σς]/.test(other)) return
  return pairs.reduce((text, [from, to]) => `replace(${text}, '${from}', '${to}')`, `${wanted}(${sql} COLLATE "C")`)
}
