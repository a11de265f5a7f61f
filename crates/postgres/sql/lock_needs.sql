-- Returns `lock_needs::Counts` for the table $1. It locks none of that table's relations, and must work before our schema exists.
WITH RECURSIVE tree(relation, branch) AS (
  SELECT $1::oid, 0::oid
  UNION ALL SELECT inhrelid, CASE branch WHEN 0 THEN inhrelid ELSE branch END FROM tree JOIN pg_inherits ON inhparent = relation
), branches AS (
  SELECT branch, count(*) AS relations, sum(1 + (SELECT count(*) FROM pg_index WHERE indrelid = relation)) AS locks FROM tree GROUP BY branch)
SELECT json_build_object(
  'table', $1::oid::regclass,
  'room', json_build_object('per_session', current_setting('max_locks_per_transaction')::int,
    'sessions', (SELECT sum(current_setting(name)::int) FROM unnest(
      '{max_connections,max_prepared_transactions,max_worker_processes,max_wal_senders,autovacuum_max_workers}'::text[]) name)),
  'is_partitioned', EXISTS (SELECT FROM pg_partitioned_table WHERE partrelid = $1::oid),
  'relations', (SELECT sum(relations) FROM branches),
  'own_locks', (SELECT locks FROM branches WHERE branch = 0),
  'branches', ARRAY(SELECT json_build_object('locks', locks, 'bound', (SELECT pg_get_expr(relpartbound, 0) FROM pg_class WHERE oid = branch))
    FROM branches WHERE branch <> 0),
  -- The first column of the partition key, if the operators in pg_catalog make the planner skip partitions.
  'key', (SELECT json_build_object('slot', attnum - 1, 'type_name', format_type(atttypid, -1), 'is_whole', partnatts = 1, 'is_ordered', partstrat <> 'h',
      'collation', nullif(attcollation, 0)::regcollation)
    FROM pg_partitioned_table JOIN pg_attribute ON (attrelid, attnum) = (partrelid, partattrs[0]) JOIN pg_opclass class ON class.oid = partclass[0]
    WHERE partrelid = $1::oid AND atttypid < 16384 AND opcdefault AND class.oid < 16384 AND partcollation[0] = attcollation
      AND opcintype <> 'anyarray'::regtype
      -- For such an index, `read_part` may plan a query of the whole table first.
      AND NOT EXISTS (SELECT FROM tree JOIN pg_index ON indrelid = relation WHERE CASE WHEN indexprs IS NOT NULL OR indpred IS NOT NULL THEN
        EXISTS (SELECT FROM pg_depend JOIN pg_proc p ON p.oid = refobjid JOIN pg_language l ON l.oid = prolang
          WHERE classid = 'pg_class'::regclass AND objid = indexrelid AND refclassid = 'pg_proc'::regclass AND lanname NOT IN ('c', 'internal')) END)))
