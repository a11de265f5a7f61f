// `pglite-sync` saves the offset that its stream has when a transaction runs, which can be past what that transaction
// writes. It saves the position that it has really reached too, and never compares the two.

/**
 * Call it before the first `syncShapeToTable` or `syncShapesToTables`. A shape whose saved offset is not that of its rows,
 * because the PGlite was closed between two transactions, is then refetched.
 */
export async function refetchUnfinished(pglite: { exec(sql: string): Promise<unknown> }, { metadataSchema = "electric" } = {}) {
  const table = `"${metadataSchema}".subscriptions_metadata`
  // A node refuses this handle. The offset tells it whether the next needs a lift.
  await pglite.exec(`DO $$ BEGIN
    UPDATE ${table} SET shape_metadata = shape_metadata || coalesce((
      SELECT jsonb_object_agg(shape.key, jsonb_build_object('handle', 'unfinished', 'offset', greatest(last_lsn::numeric, 0) || '_0'))
      FROM jsonb_each(shape_metadata) shape WHERE shape.value ->> 'offset' IS DISTINCT FROM last_lsn || '_0'), '{}');
  EXCEPTION WHEN undefined_table OR invalid_schema_name THEN END $$`)
}
