-- The engine's own transactions wait in a lock's queue only for their first lock on the application's tables, and take the
-- strongest mode that they need at once. One that waited while it held a lock could close a cycle, and Postgres may then cancel
-- the application's command. A short `lock_timeout` is no defence: if two transactions each want a stronger lock on one table,
-- Postgres cancels the second at once.

-- Takes a lock, and never enters its queue. If it gives up, the error's detail is the relation and its hint the mode.
CREATE OR REPLACE FUNCTION @name@.lock_without_queueing(relation oid, mode text, patience interval DEFAULT '0') RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  statement text := format('LOCK ONLY %s IN %s MODE', relation::regclass, mode);
  deadline timestamptz := clock_timestamp() + patience;
BEGIN
  LOOP
    BEGIN
      EXECUTE statement || ' NOWAIT';
      RETURN;
    EXCEPTION
      -- A publication's owner may drop a table from it that it may not lock.
      WHEN insufficient_privilege THEN RETURN;
      WHEN lock_not_available THEN
        IF clock_timestamp() >= deadline THEN RAISE lock_not_available USING DETAIL = relation::text, HINT = mode; END IF;
    END;
    PERFORM pg_sleep(0.001);
  END LOOP;
END $$;

-- Waits in a lock's queue for at most `lock_timeout`, unless the wait itself could make the holder fail:
--
-- - A worker of `pg_dump --jobs` locks its table again with NOWAIT, which fails behind a request for an exclusive lock.
-- - A concurrent index build waits for this statement's snapshot, which closes a cycle.
-- - Postgres looks for a cycle once in each wait, and cancels whoever looks. One that closes after our look is found by the other
--   session, no sooner than twice `deadlock_timeout` from now. Autovacuum gives way at our look.
--
-- A caller that `holds_nothing` is in a cycle only if an index build waits for its snapshot. While there is none, it may wait longer.
CREATE OR REPLACE FUNCTION @name@.queue_for_lock(relation oid, mode text, holds_nothing bool DEFAULT false) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  patience text := current_setting('lock_timeout');
BEGIN
  BEGIN
    EXECUTE format('LOCK ONLY %s IN %s MODE NOWAIT', relation::regclass, mode);
    RETURN;
  EXCEPTION WHEN lock_not_available THEN
    PERFORM pg_stat_clear_snapshot();
  END;
  IF EXISTS (SELECT FROM pg_locks l JOIN pg_stat_activity holder USING (pid)
      WHERE l.relation = queue_for_lock.relation AND granted AND datname = current_database()
        AND (application_name = 'pg_dump' AND queue_for_lock.mode = 'ACCESS EXCLUSIVE'
          OR l.mode = 'ShareUpdateExclusiveLock' AND pid IN (SELECT pid FROM pg_stat_progress_create_index))) THEN
    RAISE lock_not_available USING MESSAGE = format('%s is in use by a dump or an index build', relation::regclass);
  END IF;
  -- A caller may have lowered `deadlock_timeout` for itself alone.
  PERFORM set_config('lock_timeout', least(nullif(wait.setting::int8, 0), look.setting::int8 + look.reset_val::int8 / 2)::text, true)
    FROM pg_settings wait, pg_settings look WHERE wait.name = 'lock_timeout' AND look.name = 'deadlock_timeout'
      AND (NOT holds_nothing OR EXISTS (SELECT FROM pg_stat_progress_create_index WHERE datname = current_database()));
  EXECUTE format('LOCK ONLY %s IN %s MODE', relation::regclass, mode);
  PERFORM set_config('lock_timeout', patience, true);
END $$;

-- Waits for the lock that `lock_without_queueing` gave up on, unless this transaction has already altered some table.
CREATE OR REPLACE FUNCTION @name@.queue_for_first_lock(relation text, mode text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF relation !~ '^[0-9]+$' OR mode NOT IN ('SHARE UPDATE EXCLUSIVE', 'SHARE ROW EXCLUSIVE', 'ACCESS EXCLUSIVE')
      OR EXISTS (SELECT FROM pg_locks l WHERE pid = pg_backend_pid() AND locktype = 'relation'
        AND l.mode NOT IN ('AccessShareLock', 'RowShareLock', 'RowExclusiveLock')) THEN
    RAISE lock_not_available;
  END IF;
  -- Autovacuum gives way only after this long, which is by default longer than we wait.
  IF has_parameter_privilege('deadlock_timeout', 'SET') THEN SET LOCAL deadlock_timeout = '50ms'; END IF;
  PERFORM @name@.queue_for_lock(relation::oid, mode);
END $$;

-- Waits until autovacuum has given the relation up, and keeps no lock. The wait stops no reader or writer.
CREATE OR REPLACE FUNCTION @name@.displace_autovacuum(relation oid) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM @name@.queue_for_lock(relation, 'SHARE UPDATE EXCLUSIVE');
  RAISE SQLSTATE 'SV003';
EXCEPTION WHEN SQLSTATE 'SV003' THEN
  NULL;
END $$;

-- The strongest lock that the relation's preparations take.
CREATE OR REPLACE FUNCTION @name@.preparation_lock_mode(relation oid) RETURNS text LANGUAGE sql AS $$
  SELECT CASE WHEN bool_or(statement ~ '^DROP | REPLICA IDENTITY FULL$') THEN 'ACCESS EXCLUSIVE' ELSE 'SHARE ROW EXCLUSIVE' END
    FROM @name@.relation_preparations(ARRAY[$1])
$$;
