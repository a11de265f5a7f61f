// Exact arithmetic on Postgres's `numeric`, as text.

/** `units` times ten to the power of minus `scale`. */
interface Decimal {
  units: bigint
  scale: number
}

function read(text: string): Decimal {
  const [whole, fraction = ""] = text.split(".")
  return { units: BigInt(whole + fraction), scale: fraction.length }
}

/** Its units at another scale. Any digits beyond that are dropped. */
function unitsAt({ units, scale }: Decimal, to: number): bigint {
  return to >= scale ? units * 10n ** BigInt(to - scale) : units / 10n ** BigInt(scale - to)
}

const digitsOf = (units: bigint) => (units < 0n ? -units : units).toString()

function print(units: bigint, scale: number): string {
  const digits = digitsOf(units).padStart(scale + 1, "0")
  return (units < 0n ? "-" : "") + (scale > 0 ? `${digits.slice(0, -scale)}.${digits.slice(-scale)}` : digits)
}

export function add(first: string, second: string): string {
  const a = read(first)
  const b = read(second)
  const scale = Math.max(a.scale, b.scale)
  return print(unitsAt(a, scale) + unitsAt(b, scale), scale)
}

export const withScale = (text: string, scale: number): string => print(unitsAt(read(text), scale), scale)

/** Postgres keeps digits in base 10,000. This is the place and the value of the first that is not zero. */
function leadingDigit({ units, scale }: Decimal): [number, number] {
  if (units === 0n) return [0, 0]
  const digits = digitsOf(units)
  const power = digits.length - 1 - scale
  const place = Math.floor(power / 4)
  return [place, Number(`${digits}000`.slice(0, power - 4 * place + 1))]
}

/** Divides to about 16 significant digits. The scale is estimated from the leading digits, as Postgres does. */
export function divide(text: string, count: number): string {
  const dividend = read(text)
  const divisor = BigInt(count)
  const a = leadingDigit(dividend)
  const b = leadingDigit({ units: divisor, scale: 0 })
  const place = a[0] - b[0] - Number(a[1] <= b[1])
  const scale = Math.min(Math.max(16 - 4 * place, dividend.scale), 1000)
  const tenths = unitsAt(dividend, scale + 1) / divisor
  return print((tenths + (tenths < 0n ? -5n : 5n)) / 10n, scale)
}
