-- The gate's look at the catalog. It is made for every batch, so it only compares the versions of
-- catalog rows with those that were last judged.

-- Every catalog row that `is_misled` depends on. It has no settings of its own, so that it is inlined.
CREATE OR REPLACE FUNCTION @name@.watched_rows(relations oid[], types oid[], schemas oid[], OUT made xid, OUT ended xid)
RETURNS SETOF record LANGUAGE sql STABLE AS $$
  SELECT xmin, xmax FROM pg_class WHERE oid = ANY (relations)
  UNION ALL SELECT xmin, xmax FROM pg_attribute WHERE attrelid = ANY (relations) AND attnum > 0
  UNION ALL SELECT xmin, xmax FROM pg_constraint WHERE conrelid = ANY (relations) AND contype = 'p'
  UNION ALL SELECT xmin, xmax FROM pg_inherits WHERE inhparent = ANY (relations)
  UNION ALL SELECT xmin, xmax FROM pg_trigger WHERE tgrelid = ANY (relations) AND tgname = '@name@_truncated'
  UNION ALL SELECT xmin, xmax FROM pg_publication_rel WHERE prrelid = ANY (relations)
  UNION ALL SELECT xmin, xmax FROM pg_publication WHERE pubname IN ('@name@', '@name@_facts')
  UNION ALL SELECT xmin, xmax FROM pg_type WHERE oid = ANY (types)
  UNION ALL SELECT xmin, xmax FROM pg_enum WHERE enumtypid = ANY (types)
  UNION ALL SELECT xmin, xmax FROM pg_namespace WHERE oid = ANY (schemas)
  UNION ALL SELECT xmin, '0' FROM @name@.followed WHERE member = root
  -- triggers.sql says why a SERIALIZABLE transaction must not read this table.
  UNION ALL SELECT xmin, '0' FROM @name@.lapses WHERE current_setting('transaction_isolation') <> 'serializable'
$$;

-- `gate::Look`. `changing` are the transactions that this snapshot does not see, and that may be migrations.
CREATE OR REPLACE FUNCTION @name@.look() RETURNS json LANGUAGE plpgsql STABLE
SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET enable_bitmapscan = off SET jit = off AS $$
BEGIN
  RETURN (SELECT json_build_object('snapshot', pg_current_snapshot()::text, 'secret', secret,
      'is_judged', coalesce(found.versions = j.versions, false), 'has_parents', has_parents,
      'changing', coalesce(changing, '{}')::text[]::int8[])
    FROM @name@.settings, @name@.judged j, LATERAL (
      SELECT array_agg(made) AS versions, array_agg(ended) FILTER (WHERE NOT ended = '0') AS changing
      FROM @name@.watched_rows(relations, types, schemas)) found);
END $$;

-- What the gate calls: the look and its cost, or NULL on a server that is not the one being followed. It is the last
-- that Postgres hears of a batch before the broadcast, so it also raises the broadcast limit, in `vouched`.
CREATE OR REPLACE FUNCTION @name@.pass(slot text, walsender int, vouches bool) RETURNS json LANGUAGE plpgsql AS $$
BEGIN
  PERFORM FROM pg_get_replication_slots() WHERE slot_name = slot AND active_pid = walsender;
  IF NOT FOUND THEN RETURN NULL; END IF;
  IF vouches THEN PERFORM setval('@name@.vouched', @name@.head()); END IF;
  RETURN json_build_array(@name@.look(), date_part('epoch', clock_timestamp() - now()));
END $$;

-- Stops watching the tables that the triggers have given up on, unless an open migration has them.
CREATE OR REPLACE FUNCTION @name@.forget_departed() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  known tid[] := ARRAY(SELECT ctid FROM @name@.lapses
    WHERE misled IS DISTINCT FROM (SELECT secret FROM @name@.settings) FOR UPDATE SKIP LOCKED);
  departed oid;
BEGIN
  IF known = '{}' THEN RETURN; END IF;
  FOR departed IN SELECT root FROM @name@.followed WHERE premises IS NOT NULL AND @name@.has_departed(root)
      FOR UPDATE SKIP LOCKED LOOP
    UPDATE @name@.followed SET premises = NULL WHERE member = departed;
    -- Again, since a join may have overtaken the departure.
    PERFORM @name@.emit_fact('Left', to_json(departed::int8));
  END LOOP;
  DELETE FROM @name@.lapses WHERE ctid = ANY (known) AND NOT EXISTS (
    SELECT FROM @name@.followed WHERE premises IS NOT NULL AND (root = leaving OR root <> ALL (kept)));
END $$;

-- Judges the catalog in full, and notes its versions if it is sound. Returns the secret, which is otherwise new.
CREATE OR REPLACE FUNCTION @name@.judge() RETURNS json LANGUAGE plpgsql
SET enable_seqscan = off SET enable_bitmapscan = off SET plan_cache_mode = force_generic_plan AS $$
BEGIN
  PERFORM @name@.forget_departed();
  -- One statement, so that the versions are those of what was judged.
  UPDATE @name@.judged SET (relations, types, schemas, has_parents, versions) = (
      SELECT w.relations, w.types, s.schemas,
        EXISTS (SELECT FROM pg_class WHERE oid = ANY (w.relations) AND (relhassubclass OR relkind = 'p')),
        ARRAY(SELECT made FROM @name@.watched_rows(w.relations, w.types, s.schemas))
      FROM (SELECT types, ARRAY(SELECT member FROM @name@.followed
          UNION SELECT '@name@.facts'::regclass::oid
          UNION SELECT typrelid FROM pg_type WHERE oid = ANY (types) AND typrelid <> 0) AS relations
        FROM (SELECT ARRAY(SELECT DISTINCT unnest(@name@.custom_types(root)) FROM @name@.followed
          WHERE member = root) AS types OFFSET 0) t OFFSET 0) w,
        LATERAL (SELECT ARRAY(SELECT relnamespace FROM pg_class WHERE oid = ANY (w.relations)
          UNION SELECT typnamespace FROM pg_type WHERE oid = ANY (w.types)) AS schemas OFFSET 0) s)
    WHERE NOT @name@.is_misled();
  IF NOT FOUND THEN PERFORM @name@.start_over(); END IF;
  -- A commit is visible a moment before other sessions are told to drop what they have cached of a type, and a read
  -- in that moment would print old labels. So wait until the migration has released its locks, which it does last.
  WHILE EXISTS (SELECT FROM unnest(@name@.writers('@name@.facts'::regclass)) writer
      WHERE @name@.transaction_status(writer::xid) = 'committed') LOOP
    PERFORM pg_sleep(0.001);
  END LOOP;
  RETURN (SELECT to_json(secret) FROM @name@.settings);
END $$;
