/** The least gap that is left between two ranks, as a part of their size. A `float8` has a few more digits than that. */
const LEAST_GAP = 2 ** -48

/**
 * Returns the rank for a card that goes between `below`, if any, and the cards `above`, which begin with the nearest. A gap
 * can be halved only so often, so new ranks for the nearest of those may follow.
 */
export function ranksBetween(below: number | undefined, above: number[]): number[] {
  const [nearest = 0] = above
  if (below === undefined) return [nearest - Math.max(1, Math.abs(nearest) * LEAST_GAP)]
  const least = Math.max(Math.abs(below), 1) * LEAST_GAP
  const crowded = above.findIndex((rank, at) => (rank - below) / (at + 2) >= least)
  const count = (crowded < 0 ? above.length : crowded) + 1
  const ceiling = above[crowded] ?? Math.max(Date.now(), below + count + 1)
  return Array.from({ length: count }, (_, at) => below + ((ceiling - below) * (at + 1)) / (count + 1))
}
