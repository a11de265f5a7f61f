type Parser = (digits: string) => unknown

/** Finds any number that `JSON.parse` could round: one of over 15 digits, or with an exponent of three. */
const LONG = /[\d.]{16}|\de[+-]?\d{3,}\s*([,\]}]|$)/i

/** Parses JSON. Each number that could be rounded is read by `parseWhole` if it has only digits, or else by `parseOther`. */
export function parseJson(text: string, parseWhole: Parser, parseOther: Parser = Number): unknown {
  if (!LONG.test(text)) return JSON.parse(text)
  // Meanwhile it is a string, which begins with a mark that no other can foresee.
  const mark = Math.random().toString(36)
  let isInString = false
  const marked = text.replace(/\\.|"|[\d.eE+-]+/g, (it) => {
    if (it === '"') isInString = !isInString
    return !isInString && LONG.test(it) ? `"${mark}${it}"` : it
  })
  return JSON.parse(marked, (_, it) => {
    if (typeof it !== "string" || !it.startsWith(mark)) return it
    const digits = it.slice(mark.length)
    return (/^-?\d+$/.test(digits) ? parseWhole : parseOther)(digits)
  })
}

/** A fraction in JSON that a `number` would print with other digits. In arithmetic it is the nearest `number`. */
export class LongFraction extends Number {
  /** It is an own property, so that a deep comparison sees it. */
  constructor(readonly digits: string) {
    super(digits)
  }

  override toString(): string {
    return this.digits
  }

  /** React renders no object unless it is iterable. */
  [Symbol.iterator](): Iterator<string> {
    return [this.digits].values()
  }
}
