// `pglite-sync` saves the offset that its stream has when a transaction runs, which can be past what that transaction
// writes. It saves the position that it has really reached too, and never compares the two.
//
// It also leaves emptying a table after a `must-refetch` to whichever transaction runs next. If that was queued earlier,
// it then writes its own changes, which outlast the refetch or make its transaction fail.

interface PGlite {
  readonly closed?: boolean
  exec(sql: string): Promise<unknown>
  /** With these, `exec` and `transaction` wait for their turn. */
  _checkReady?(): Promise<void>
  _runExclusiveTransaction?(run: () => Promise<void>): Promise<unknown>
}

/** In milliseconds. A PGlite does not say when it is closed, and may then never reach the end of its queue. */
const CLOSED_CHECK_INTERVAL = 100

/** Those that `refetchUnfinished` has been given. */
const known = new Set<WeakRef<PGlite>>()

function openPGlites() {
  for (const reference of known) if (!reference.deref() || reference.deref()!.closed) known.delete(reference)
  return [...known].map((reference) => reference.deref()!)
}

/** It runs no statement if it can help it, since one that is still queued when a PGlite is closed can loop for ever. */
async function takeTurn(pglite: PGlite) {
  await pglite._checkReady?.()
  await (pglite._runExclusiveTransaction?.(async () => {}) ?? pglite.exec("SELECT"))
}

function takeTurnUnlessClosed(pglite: PGlite, isWanted: () => boolean) {
  return new Promise<void>((resolve) => {
    const end = () => (clearInterval(timer), resolve())
    const timer = setInterval(() => (pglite.closed || !isWanted()) && end(), CLOSED_CHECK_INTERVAL)
    takeTurn(pglite).then(end, end)
  })
}

/** Waits for every transaction that a PGlite has queued, since it runs them in order. Returns whether any PGlite is open. */
export async function finishTransactions(isWanted: () => boolean) {
  return (await Promise.all(openPGlites().map((it) => takeTurnUnlessClosed(it, isWanted)))).length > 0
}

/**
 * Call it before the first `syncShapeToTable` or `syncShapesToTables`. A shape whose saved offset is not that of its rows,
 * because the PGlite was closed between two transactions, is then refetched. From then on, a refetch on a channel waits
 * for the transactions that were queued before it.
 */
export async function refetchUnfinished(pglite: PGlite, { metadataSchema = "electric" } = {}) {
  if (!openPGlites().includes(pglite)) known.add(new WeakRef(pglite))
  const table = `"${metadataSchema}".subscriptions_metadata`
  // A node refuses this handle. The offset tells it whether the next needs a lift.
  await pglite.exec(`DO $$ BEGIN
    UPDATE ${table} SET shape_metadata = shape_metadata || coalesce((
      SELECT jsonb_object_agg(shape.key, jsonb_build_object('handle', 'unfinished', 'offset', greatest(last_lsn::numeric, 0) || '_0'))
      FROM jsonb_each(shape_metadata) shape WHERE shape.value ->> 'offset' IS DISTINCT FROM last_lsn || '_0'), '{}');
  EXCEPTION WHEN undefined_table OR invalid_schema_name THEN END $$`)
}
