// Sums and means of Postgres's `interval`. A sum is its months, days and microseconds, separated by spaces.

const DAY_SECONDS = 86_400

/** Rounds a half to the even neighbour, as C's `rint` does. */
const rint = (value: number) => (Math.abs(value % 1) === 0.5 ? 2 * Math.round(value / 2) : Math.round(value))

const toMicros = (value: number) => rint(value * 1e6) / 1e6

/** A part of a month becomes days, at 30 each, and a part of a day becomes time. Postgres works those out in floats. */
function divide([months, days, micros]: bigint[], count: number): bigint[] {
  const monthsEach = Number(months) / count
  const daysEach = Number(days) / count
  const moreDays = toMicros((monthsEach % 1) * 30)
  const seconds = toMicros(((daysEach % 1) + moreDays - Math.trunc(moreDays)) * DAY_SECONDS)
  const wholeDays = Math.trunc(daysEach) + Math.trunc(moreDays) + Math.trunc(seconds / DAY_SECONDS)
  return [Math.trunc(monthsEach), wholeDays, rint(Number(micros) / count + (seconds % DAY_SECONDS) * 1e6)].map(BigInt)
}

/** The sum, or its share for each of so many, as Postgres prints it in ISO 8601. It throws if the sum is too large. */
export function printInterval(sum: string, count?: number): string {
  const parts = [0, 1, 2].map((place) => BigInt(sum.split(" ")[place] ?? 0))
  if (parts.some((part, place) => BigInt.asIntN(place < 2 ? 32 : 64, part) !== part)) throw outOfRange()
  const [months = 0n, days = 0n, micros = 0n] = count ? divide(parts, count) : parts
  const field = (value: bigint | number, letter: string) => (value ? `${value}${letter}` : "")
  const minutes = micros / 60_000_000n
  const seconds = Number(micros % 60_000_000n) / 1e6
  const time = field(minutes / 60n, "H") + field(minutes % 60n, "M") + field(seconds, "S")
  const date = field(months / 12n, "Y") + field(months % 12n, "M") + field(days, "D")
  return date && !time ? `P${date}` : `P${date}T${time || "0S"}`
}

export const outOfRange = (): Error => new RangeError("the sum of the intervals is out of range")
