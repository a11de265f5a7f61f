/** Bounds the size of one statement, all of which PGlite holds in its memory. */
const ROWS_PER_STATEMENT = 2000

/** Cuts rows into batches, and gives each as an array for each column, which is what `unnest` takes. */
export function* columnBatches<Value>(rows: readonly (readonly Value[])[]): Generator<Value[][]> {
  for (let start = 0; start < rows.length; start += ROWS_PER_STATEMENT) {
    const batch = rows.slice(start, start + ROWS_PER_STATEMENT)
    yield batch[0]!.map((_, column) => batch.map((row) => row[column]!))
  }
}
