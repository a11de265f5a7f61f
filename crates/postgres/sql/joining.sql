-- The functions with which the engine joins a table, and later checks that it can still be followed. A join calls
-- `publish`, prepares whatever that returns, waits for the table's `writers`, and then calls `announce_join`.

-- Runs our own DDL without our event triggers acting on it. Any role can set the setting that tells them, so it only
-- points to a row, which no other role can write.
CREATE OR REPLACE FUNCTION @name@.run_without_triggers(statements text[]) RETURNS void LANGUAGE plpgsql SET enable_seqscan = off AS $$
DECLARE
  statement text;
  place tid;
BEGIN
  IF statements = '{}' THEN RETURN; END IF;
  INSERT INTO @name@.lapses (is_quiet) VALUES (true) RETURNING ctid INTO place;
  PERFORM set_config('@name@.quiet', place::text, true);
  FOREACH statement IN ARRAY statements LOOP EXECUTE statement; END LOOP;
  PERFORM set_config('@name@.quiet', '', true);
  DELETE FROM @name@.lapses WHERE ctid = place;
END $$;

-- An installation may find no such table, so its proof is that it has locked and written `settings`. The lock alone is
-- none, since a member of pg_maintain can take it.
CREATE OR REPLACE FUNCTION @name@.are_triggers_suppressed() RETURNS bool LANGUAGE plpgsql SET enable_seqscan = off AS $$
DECLARE
  quiet text := coalesce(current_setting('@name@.quiet', true), '');
BEGIN
  IF quiet = '' THEN RETURN false; END IF;
  IF starts_with(quiet, '(') THEN RETURN EXISTS (SELECT FROM @name@.lapses WHERE ctid = quiet::tid AND is_quiet); END IF;
  RETURN EXISTS (SELECT FROM pg_locks WHERE pid = pg_backend_pid() AND relation = '@name@.settings'::regclass
    AND mode = 'AccessExclusiveLock' AND granted)
    AND EXISTS (SELECT FROM @name@.settings WHERE @name@.transaction_status(xmin) = 'in progress');
END $$;

-- Raises the error that reaches a client as a 400, unless `problem` is NULL.
CREATE OR REPLACE FUNCTION @name@.refuse(problem text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF problem IS NOT NULL THEN RAISE USING ERRCODE = 'SV001', MESSAGE = problem; END IF;
END $$;

-- Whether every change has reached the log since the table was published.
CREATE OR REPLACE FUNCTION @name@.is_intact(joined oid) RETURNS bool LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN @name@.why_unsupported(joined) IS NULL AND NOT @name@.is_detaching(joined) AND @name@.preparations(joined) = '{}'
    AND EXISTS (SELECT FROM @name@.followed WHERE member = joined AND stamp = @name@.continuity_stamp(joined))
    AND (@name@.event_trigger_versions() IS NULL OR NOT @name@.was_rewritten(joined)) AND NOT @name@.has_reindexed_key(joined)
    AND NOT @name@.was_excepted(joined)
    AND @name@.members(joined) = ARRAY(SELECT member FROM @name@.followed WHERE root = joined ORDER BY 1);
END $$;

-- Runs the preparations of one relation of a table, or with NULL those of the publication. The engine calls it once
-- for each, so that a transaction never holds one partition's lock while it works on the others.
CREATE OR REPLACE FUNCTION @name@.prepare(root oid, relation oid, patience text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  mode text;
  clearing name;
BEGIN
  IF NOT EXISTS (SELECT FROM pg_class WHERE oid = coalesce(relation, root)) THEN RETURN; END IF;
  IF relation IS NULL THEN
    -- This lock stops no reader or writer, so it can wait long enough for autovacuum to give way.
    PERFORM @name@.queue_for_lock(root, 'SHARE UPDATE EXCLUSIVE');
  ELSE
    PERFORM @name@.displace_autovacuum(relation);
  END IF;
  -- Publishing a table that has become unfit meanwhile could make its updates fail.
  IF relation IS NULL THEN PERFORM @name@.refuse(@name@.why_unsupported(root)); END IF;
  -- So could publishing one whose identity has just been put back. The join's next round prepares it again.
  IF relation IS NULL AND @name@.lacks_identity(root) THEN RETURN; END IF;
  -- The application queues behind the next locks.
  PERFORM set_config('lock_timeout', patience, true);
  IF relation IS NOT NULL THEN
    mode := @name@.preparation_lock_mode(relation);
    PERFORM @name@.queue_for_lock(relation, mode, holds_nothing => true);
    -- A migration may have committed during that wait.
    IF mode <> 'ACCESS EXCLUSIVE' THEN PERFORM @name@.lock_without_queueing(relation, @name@.preparation_lock_mode(relation)); END IF;
  END IF;
  -- The join's next step flushes this commit too.
  PERFORM set_config('synchronous_commit', 'off', true);
  PERFORM @name@.run_and_account(coalesce(relation, root), CASE WHEN relation IS NULL THEN @name@.publication_preparations(root)
    ELSE ARRAY(SELECT statement FROM @name@.relation_preparations(ARRAY[relation])) END);
  IF relation IS NOT NULL OR NOT EXISTS (SELECT FROM pg_trigger
    WHERE tgrelid = ANY (@name@.members(root)) AND tgname IN ('@name@_truncated', '@name@_unchecked')) THEN RETURN; END IF;
  -- See clean_restores.sql.
  BEGIN
    FOR clearing IN SELECT evtname FROM pg_event_trigger WHERE evtfoid = to_regprocedure('@name@.drop_unlisted()') LOOP
      EXECUTE format('ALTER EVENT TRIGGER %I RENAME TO @name@_restore_%s', clearing, left(gen_random_uuid()::text, 6));
    END LOOP;
  EXCEPTION WHEN insufficient_privilege OR lock_not_available OR undefined_object THEN
    -- If another join is renaming it, that serves as well.
    NULL;
  END;
END $$;

-- Whether Postgres can convert the table's definition to UTF-8.
CREATE OR REPLACE FUNCTION @name@.is_describable(root oid) RETURNS bool LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF getdatabaseencoding() <> 'UTF8' THEN PERFORM @name@.describe(root); END IF;
  RETURN true;
EXCEPTION WHEN character_not_in_repertoire OR untranslatable_character THEN
  RETURN false;
END $$;

-- The first step of a join. Returns the table's oid, and what to `prepare` before calling it again. Once nothing is
-- left, the table's writers must end before the last step, because what they wrote until now is never streamed.
CREATE OR REPLACE FUNCTION @name@.publish(schema_name text, table_name text) RETURNS json
LANGUAGE plpgsql AS $$
DECLARE
  joining oid := (SELECT c.oid FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
    WHERE nspname = schema_name AND relname = table_name);
  members oid[];
  unprepared int8[];
  is_changing bool;
  unreadable text;
BEGIN
  IF joining IS NULL THEN
    PERFORM @name@.refuse(format('the table %I.%I does not exist', schema_name, table_name));
  END IF;
  PERFORM @name@.require_checked_key(joining);
  PERFORM @name@.refuse(@name@.why_unsupported(joining));
  unreadable := coalesce(@name@.why_unreadable(joining), @name@.why_not_isolated(joining));
  IF unreadable IS NOT NULL THEN
    -- The fix names the engine's role, so it is for the operator alone. The clients of a table that has been synced
    -- before are told to come back, and a table that the engine could never read is not on offer.
    IF EXISTS (SELECT FROM @name@.followed WHERE member = joining UNION ALL SELECT FROM pg_publication_rel
        JOIN pg_publication p ON p.oid = prpubid WHERE pubname = '@name@' AND prrelid = joining) THEN
      RAISE USING ERRCODE = 'SV002', MESSAGE = unreadable;
    END IF;
    PERFORM @name@.refuse(format('the engine may not read %s. `sharedview doctor` prints the SQL that allows it', joining::regclass));
  END IF;
  IF NOT @name@.is_describable(joining) THEN
    PERFORM @name@.refuse(format('%s has a column, a type or an enum label whose name cannot be converted to UTF-8', joining::regclass));
  END IF;
  IF @name@.must_await_detach() THEN
    RAISE object_in_use USING MESSAGE = format('%s cannot join until DETACH PARTITION ends, or is finalized, since a walsender that reads '
      'the publication %I could then crash Postgres', joining::regclass, @name@.crashing_publication());
  END IF;
  -- Joins of one table take turns. Any role can take an advisory lock, so the key is one that it cannot guess.
  PERFORM pg_advisory_xact_lock(hashtextextended(secret, joining::int8)) FROM @name@.settings;
  PERFORM @name@.guard_against_pg_upgrade(ARRAY[joining]);
  members := @name@.members(joining);
  is_changing := EXISTS (SELECT FROM @name@.rows_of(ARRAY(SELECT dependency FROM @name@.dependency_versions(joining)))
    WHERE @name@.is_being_replaced(ended));
  PERFORM @name@.record_unannounced_migration(ARRAY(SELECT DISTINCT root FROM @name@.followed WHERE member = ANY (members)));
  IF @name@.is_intact(joining) THEN RETURN json_build_array(joining::int8, '[]'::json); END IF;

  PERFORM @name@.require_inferred(members);
  -- The table is not intact, so any client that still follows it has missed something.
  PERFORM @name@.emit_event('Left', to_json(joining::int8)) FROM @name@.followed WHERE member = joining;
  -- If only its stamp says so, it may not have left yet. A check needs its row to find a migration that commits before this
  -- does. So the row stays until the next call, which comes since `announce_join` refuses a stamp that is marked. The
  -- triggers must still see that it differs, so it is not set to NULL.
  UPDATE @name@.followed SET stamp = stamp || '!' WHERE member = joining AND (premises IS NOT NULL OR row_versions IS NOT NULL)
    AND stamp NOT LIKE '%!' AND stamp <> @name@.continuity_stamp(joining);
  IF FOUND THEN RETURN json_build_array(joining::int8, '[]'::json); END IF;
  -- A migration that was not visible above may be in the WAL before the departure, and waiting for a standby.
  IF is_changing THEN RAISE lock_not_available; END IF;
  DELETE FROM @name@.followed WHERE root = joining OR member = ANY (members);
  -- The publication comes last, since updates to a published table fail while it has no replica identity.
  unprepared := ARRAY(SELECT DISTINCT relation FROM @name@.relation_preparations(@name@.attached_members(joining)) ORDER BY 1)::int8[]
    || ARRAY(SELECT NULL::int8 WHERE @name@.publication_preparations(joining) <> '{}');
  IF unprepared = '{}' THEN
    INSERT INTO @name@.followed (member, root, stamp, storage, columns, files, detached_by)
      SELECT member, joining, CASE WHEN member = joining THEN @name@.continuity_stamp(joining) END, storage, columns, ARRAY[relfilenode], made
      FROM unnest(members) member JOIN @name@.rewrite_signs() ON relation = member JOIN pg_class c ON c.oid = member
        LEFT JOIN @name@.pending_links(joining) ON child = member;
    IF @name@.has_dead_exception(joining) THEN
      UPDATE @name@.followed SET last_exception = @name@.newest_dead_listing() WHERE member = joining;
    END IF;
    -- The first read would do this too, but it may not wait for a lock.
    PERFORM @name@.isolate_reads(joining);
    -- The engine keeps track only of the copies that reads make.
    PERFORM @name@.drop_copy(joining);
  END IF;
  RETURN json_build_array(joining::int8, unprepared);
END $$;

-- The transactions that may have written to the table, or altered it. A prepared one is named by its id.
--
-- The last transaction of a concurrent detach can wait for a reader for any time, and has done nothing yet. So the locks that it
-- takes do not count while it waits.
CREATE OR REPLACE FUNCTION @name@.writers(root oid) RETURNS text[] LANGUAGE sql AS $$
  WITH locks AS MATERIALIZED (SELECT * FROM pg_locks WHERE database IS NULL OR database = (SELECT oid FROM pg_database WHERE datname = current_database())),
    detachers AS MATERIALIZED (SELECT virtualtransaction, child, parent FROM locks JOIN @name@.pending_links(root) ON relation = child
      WHERE mode = 'AccessExclusiveLock' AND virtualtransaction IN (SELECT virtualtransaction FROM locks
        WHERE NOT granted AND (relation = child OR locktype = 'virtualxid')))
  -- The arrays are computed once. As a join, this would be quadratic in the number of locks.
  SELECT ARRAY(SELECT DISTINCT transactionid::text FROM locks WHERE locktype = 'transactionid' AND granted
    AND virtualtransaction = ANY (ARRAY(SELECT DISTINCT held.virtualtransaction FROM locks held
      WHERE held.granted AND held.relation IN (SELECT unnest(@name@.members(root)))
        AND held.mode NOT IN ('AccessShareLock', 'RowShareLock', 'SIReadLock')
        AND NOT EXISTS (SELECT FROM detachers d WHERE d.virtualtransaction = held.virtualtransaction
          AND (held.relation, held.mode) IN ((parent, 'ShareUpdateExclusiveLock'), (child, 'AccessExclusiveLock'))))))
$$;

-- Takes locks that keep any migration of the table from committing between our describing it and our own commit.
CREATE OR REPLACE FUNCTION @name@.block_migrations(root oid) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM set_config('lock_timeout', '50ms', true);
  IF EXISTS (SELECT FROM pg_class WHERE oid = root) AND @name@.why_unreadable(root) IS NULL THEN
    EXECUTE format('LOCK %s IN ACCESS SHARE MODE', root::regclass);
  END IF;
  -- Altering a type or a schema, or a concurrent detach, does not wait for that lock. So the triggers of those
  -- commands lock `settings` in a mode that conflicts with this one.
  LOCK @name@.settings IN SHARE MODE NOWAIT;
  -- Nor does a GRANT on a column.
  IF EXISTS (SELECT FROM pg_attribute WHERE attrelid = root
      AND CASE WHEN xmax <> '0'::xid THEN @name@.transaction_status(xmax) = 'in progress' END) THEN
    RAISE lock_not_available;
  END IF;
END $$;

-- A value that changes with the commands that can overtake a writer of the table: those on its types, a concurrent detach,
-- and the `refresh_walsenders` that follows one. It changes with the table's `key_version` too.
CREATE OR REPLACE FUNCTION @name@.overtaking_versions(root oid) RETURNS text LANGUAGE sql STABLE AS $$
  SELECT concat(@name@.type_versions(root), (SELECT string_agg(' ' || made, '' ORDER BY child) FROM @name@.pending_links(root)),
    (SELECT ' ' || refreshed_by FROM @name@.followed WHERE member = overtaking_versions.root), @name@.key_version(root))
$$;

-- The last step of a join. Returns false if the table has changed since the first, or if walsenders had yet to forget
-- a partition that is being detached. The join must then start again.
-- The caller read `overtaking_versions` before it listed the table's writers. If they have changed, a writer that it did
-- not wait for may have written values that print the old way, or to a partition that has gone.
CREATE OR REPLACE FUNCTION @name@.announce_join(root oid, type_versions text, is_scanned bool DEFAULT false) RETURNS bool LANGUAGE plpgsql AS $$
DECLARE
  lacks_baseline bool;
BEGIN
  PERFORM @name@.block_migrations(root);
  PERFORM @name@.record_unannounced_migration(ARRAY[root]);
  PERFORM @name@.forget_departed();
  IF NOT @name@.is_intact(root) OR @name@.has_departed(root) THEN RETURN false; END IF;
  IF @name@.overtaking_versions(root) <> type_versions THEN RETURN false; END IF;
  IF NOT @name@.is_published(root) THEN
    PERFORM @name@.refuse(format('Postgres says that the publication @name@ does not publish %s', root::regclass));
  END IF;
  UPDATE @name@.followed SET refreshed_by = pg_current_xact_id() WHERE member = announce_join.root AND refreshed_by IS NULL
    AND EXISTS (SELECT FROM @name@.followed f WHERE f.root = announce_join.root AND detached_by IS NOT NULL);
  IF FOUND THEN
    IF @name@.must_await_detach() THEN RAISE lock_not_available; END IF;
    PERFORM @name@.refresh_walsenders();
    RETURN false;
  END IF;
  IF @name@.event_trigger_versions() IS NULL THEN
    UPDATE @name@.followed SET joined_by = pg_current_xact_id(), row_versions = coalesce(row_versions, @name@.current_row_versions(member))
      WHERE member = announce_join.root;
    -- A check may have made it leave meanwhile.
    IF NOT FOUND THEN RETURN false; END IF;
  ELSE
    -- The triggers see every migration of the table only from now on, so this is when it gets a baseline for the
    -- catalog check. The update waits for a migration that is still open. A later one can record a departure and commit
    -- before the join does. The row's lock then keeps that departure pending, so `forget_departed` repeats it after the join.
    -- A lock with no write would stay in `xmax`, which the triggers would take for a newer row.
    UPDATE @name@.followed SET rejoined_by = CASE WHEN premises IS NOT NULL THEN pg_current_xact_id()::xid END,
        earlier_version = @name@.followed_version(xmin, rejoined_by, earlier_version)
      WHERE member = announce_join.root RETURNING premises IS NULL INTO lacks_baseline;
    IF lacks_baseline THEN
      PERFORM @name@.remember_storage(root);
      UPDATE @name@.followed SET premises = @name@.current_baseline(member), dead_links = NULL WHERE member = announce_join.root;
    END IF;
  END IF;
  -- A detach that no trigger holds up may have begun since the test above, and be part of what has just been recorded.
  IF @name@.is_detaching(root) THEN RAISE lock_not_available; END IF;
  PERFORM @name@.begin_counting_dead_rows(root);
  PERFORM @name@.note_scan(root, is_scanned), @name@.note_key_index(root), @name@.remember_key_choice(root);
  PERFORM @name@.block_unchecked_writes(root);
  -- No check would find a migration that has committed since the first tests, and is part of what has been remembered.
  IF NOT @name@.is_intact(root) OR @name@.overtaking_versions(root) <> type_versions THEN RAISE lock_not_available; END IF;
  -- An index enforces the key again, so the next join needs no scan.
  IF is_scanned AND NOT @name@.has_deferrable_key(root) THEN
    DELETE FROM @name@.unchecked_writes WHERE written IN (SELECT unnest(@name@.members(root)));
  END IF;
  -- An unannounced migration may commit before this does, and be checked while the table is not watched yet.
  PERFORM @name@.request_check();
  PERFORM @name@.emit_event('Joined', @name@.describe(root));
  -- No lock here holds up the first step of DROP INDEX CONCURRENTLY.
  IF @name@.has_other_key_index(root) THEN RAISE lock_not_available; END IF;
  RETURN true;
END $$;

-- A cheap value that changes whenever `recheck` might find something new.
CREATE OR REPLACE FUNCTION @name@.fingerprint(root oid) RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN md5(concat_ws(' ', @name@.continuity_stamp(root), @name@.why_unreadable(root), @name@.type_versions(root),
    @name@.partial_publications(root), @name@.crashing_publication(),
    (SELECT concat_ws(' ', c.xmin, n.xmin) FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid = root),
    ARRAY(SELECT xmin FROM pg_attribute WHERE attrelid = root ORDER BY attnum),
    (SELECT pg_relation_filenode('pg_attribute') FROM @name@.followed WHERE member = fingerprint.root AND column_versions IS NOT NULL),
    ARRAY(SELECT oid FROM pg_constraint WHERE conrelid = root AND contype = 'p'), @name@.rivalled_primary_key(root),
    ARRAY(SELECT (i.xmin, relfilenode) FROM pg_inherits i JOIN pg_class c ON c.oid = inhrelid
      WHERE (SELECT relhassubclass FROM pg_class WHERE oid = root)
        AND inhparent IN (SELECT member FROM @name@.followed f WHERE f.root = fingerprint.root) ORDER BY inhrelid)));
END $$;

-- Writes the table's current definition to the log, where the decoder compares it with the last one that it saw.
CREATE OR REPLACE FUNCTION @name@.recheck(root oid) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  -- A check locks this row and then any new partition, which it does not wait long for. So take them in the same order.
  PERFORM set_config('lock_timeout', '50ms', true);
  PERFORM FROM @name@.followed WHERE member = recheck.root AND row_versions IS NOT NULL FOR SHARE;
  PERFORM @name@.block_migrations(root);
  -- The next check deals with such a table. A doubt from here could come after that, and make it leave a second time.
  IF EXISTS (SELECT FROM @name@.lapses WHERE root <> ALL (kept)) THEN RETURN; END IF;
  PERFORM @name@.record_unannounced_migration(ARRAY[root]);
  -- Without event triggers a type can change meanwhile. That is then inferred only after this has committed, so the decoder
  -- can tell that this definition may be older.
  PERFORM FROM @name@.followed WHERE member = recheck.root AND row_versions IS NOT NULL FOR SHARE;
  PERFORM @name@.keep_writable(root, true);
  -- A harmless change can give the table subjects that its baseline lacks, so bring the baseline up to date.
  UPDATE @name@.followed SET stamp = stamp WHERE member = recheck.root AND premises <> @name@.current_baseline(member);
  IF FOUND THEN PERFORM @name@.update_baseline(recheck.root, false); END IF;
  IF @name@.is_intact(root) AND @name@.why_unreadable(root) IS NULL AND @name@.is_describable(root) THEN
    PERFORM @name@.remember_storage(root), @name@.remember_key_choice(root);
    PERFORM @name@.emit(json_build_object('Checked', @name@.describe(root)));
  ELSIF @name@.event_trigger_versions() IS NULL THEN
    -- This drops any baseline from a time with event triggers, which the table's next migration would deviate from.
    PERFORM @name@.record_departure(root);
  ELSE
    PERFORM @name@.emit_event('Left', to_json(root::int8));
  END IF;
  PERFORM @name@.require_inferred(ARRAY[root]);
END $$;
