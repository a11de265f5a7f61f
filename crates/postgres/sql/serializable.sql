-- The triggers must not make one SERIALIZABLE transaction depend on another. Postgres tracks every read of a row that an
-- overlapping one writes, and one such read is enough to close a cycle with the application's own.
--
-- So at that level the triggers append to `lapses` and `facts` but do not read them, and a transaction has one of three
-- *accesses* to `followed`. It may *read* if it overlaps none that writes, and *write* if it overlaps none that reads. Otherwise
-- it has *none*, and the tables that it changes leave.
--
-- Transactions find each other by their predicate locks, which Postgres keeps until all that overlap them have ended. One
-- that may read has such a lock on `judged`, and one that may write has another on `inferred`. No trigger writes to either.

CREATE OR REPLACE FUNCTION @name@.is_read_by_others(marker regclass) RETURNS bool LANGUAGE sql AS $$
  SELECT EXISTS (SELECT FROM pg_locks WHERE mode = 'SIReadLock' AND relation = marker AND pid IS DISTINCT FROM pg_backend_pid()
    AND database = (SELECT oid FROM pg_database WHERE datname = current_database()))
$$;

-- Whether this transaction has been told that it has no access. Any role can change the setting, but cannot give up a lock.
CREATE OR REPLACE FUNCTION @name@.has_avoided_followed() RETURNS bool LANGUAGE plpgsql AS $$
BEGIN
  IF NOT @name@.is_serializable() THEN RETURN false; END IF;
  RETURN EXISTS (SELECT FROM pg_locks WHERE pid = pg_backend_pid() AND relation = '@name@.withdrawn'::regclass AND mode = 'RowShareLock');
END $$;

-- Whether this transaction has no access. The answer does not change once it has been given, unless the setting is changed.
CREATE OR REPLACE FUNCTION @name@.must_avoid_followed() RETURNS bool LANGUAGE plpgsql AS $$
BEGIN
  IF NOT @name@.is_serializable() THEN RETURN false; END IF;
  IF coalesce(current_setting('@name@.access', true), '') = '' THEN
    PERFORM FROM @name@.judged;
    PERFORM set_config('@name@.access', CASE WHEN @name@.is_read_by_others('@name@.inferred') THEN 'none' ELSE 'read' END, true);
  END IF;
  IF current_setting('@name@.access') <> 'none' THEN RETURN false; END IF;
  LOCK @name@.withdrawn IN ROW SHARE MODE;
  RETURN true;
END $$;

-- Raises an error if this transaction is SERIALIZABLE and may not write to `followed`.
CREATE OR REPLACE FUNCTION @name@.claim_followed() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF NOT @name@.is_serializable() THEN RETURN; END IF;
  IF @name@.must_avoid_followed() OR @name@.has_avoided_followed() THEN RAISE lock_not_available; END IF;
  IF current_setting('@name@.access') <> 'write' THEN
    IF @name@.is_read_by_others('@name@.judged') THEN RAISE lock_not_available; END IF;
    PERFORM FROM @name@.inferred LIMIT 1;
    -- A reader that has come in between has not seen that lock.
    IF @name@.is_read_by_others('@name@.judged') THEN RAISE lock_not_available; END IF;
    PERFORM set_config('@name@.access', 'write', true);
  END IF;
  IF EXISTS (SELECT FROM @name@.followed WHERE @name@.is_replaced(xmax)) THEN RAISE serialization_failure; END IF;
END $$;

CREATE OR REPLACE FUNCTION @name@.put_in_doubt(root oid) RETURNS void LANGUAGE sql AS $$
  INSERT INTO @name@.lapses (doubted) VALUES (root)
$$;

-- The tables that a check has seen followed, and in which this transaction has written a column's catalog row.
CREATE OR REPLACE FUNCTION @name@.watched_with_written_columns() RETURNS oid[] LANGUAGE sql AS $$
  SELECT ARRAY(SELECT DISTINCT root FROM @name@.watched JOIN pg_attribute a ON attrelid = root WHERE object = root AND attnum > 0
    AND CASE WHEN age(a.xmin) <= 0 THEN @name@.transaction_status(a.xmin) = 'in progress' END)
$$;

-- Those of the watched relations and enums that may use a type or a schema which the snapshot does not show. A new row in pg_class
-- or pg_type is no sign of that, since a GRANT writes one. A new column and an enum's schema are looked up through the cache,
-- which is not bound to the snapshot.
CREATE OR REPLACE FUNCTION @name@.watched_and_since_migrated() RETURNS oid[] LANGUAGE sql AS $$
  SELECT ARRAY(SELECT c.oid FROM pg_class c JOIN pg_type t ON t.oid = reltype WHERE c.oid IN (SELECT object FROM @name@.watched) AND (
    CASE WHEN t.xmax <> '0' THEN @name@.is_replaced(t.xmax) END
    OR CASE WHEN c.xmax <> '0' THEN pg_describe_object('pg_class'::regclass, c.oid, relnatts + 1) IS NOT NULL END
    OR EXISTS (SELECT FROM pg_attribute a WHERE attrelid = c.oid AND attnum > 0 AND CASE WHEN a.xmax <> '0' THEN @name@.is_replaced(a.xmax) END))
    UNION ALL SELECT oid FROM pg_type WHERE oid IN (SELECT object FROM @name@.watched) AND CASE WHEN typtype = 'e' AND xmax <> '0'
      THEN (pg_identify_object('pg_type'::regclass, oid, 0)).schema IS DISTINCT FROM typnamespace::regnamespace::text END)
$$;

-- Takes the place of an announcement in a transaction with no access. Every table leaves but those that a check has seen, that
-- have not been migrated since the snapshot, and that are not among the `relations` or in a publication that it has changed.
CREATE OR REPLACE FUNCTION @name@.depart_unannounced(relations oid[], publication bool) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  -- A partition that has been dropped may be newer than the snapshot. Then only the lock on its parent says whose it was.
  locked oid[] := ARRAY(SELECT relation FROM pg_locks WHERE pid = pg_backend_pid() AND mode = 'AccessExclusiveLock');
  changed oid[] := relations || ARRAY(SELECT pg_partition_root(relation)::oid FROM unnest(relations || locked) relation)
    || @name@.watched_and_since_migrated()
    -- A command on a type also writes the columns of the tables that are made of it, which the snapshot may not show to be.
    || @name@.watched_with_written_columns();
BEGIN
  PERFORM @name@.record_departure(NULL, ARRAY(SELECT root FROM @name@.watched GROUP BY root HAVING CASE
    WHEN bool_or(object = ANY (array_remove(changed, NULL))) THEN false
    WHEN publication THEN @name@.publication_preparations(root) = '{}' AND EXISTS (
      SELECT FROM pg_publication p LEFT JOIN pg_publication_rel r ON prpubid = p.oid AND prrelid = root WHERE pubname = '@name@'
        AND @name@.transaction_status(p.xmin) = 'committed' AND @name@.transaction_status(r.xmin) IS DISTINCT FROM 'in progress')
    ELSE true END));
END $$;
