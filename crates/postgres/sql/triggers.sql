-- The event triggers' functions. They run inside the application's own transactions, with the rights of whoever
-- installed them, so they trust no search path, wait for no lock for long, and let no error out that they can record.
-- They refuse one command on purpose: see `objection_to_publication`.
--
-- Any role can fire them and can make them fail, so only a command that really changed something has an effect. Any role
-- can also set or clear their settings, at any moment. So those are only hints, and what must be true is kept in rows.
--
-- They must not make SERIALIZABLE transactions conflict either. See serializable.sql.

-- Waits until `probe`, which takes a lock with NOWAIT, would succeed, and keeps no lock. To wait in the lock's queue could
-- close a cycle, and Postgres would then cancel one of the application's commands.
CREATE OR REPLACE FUNCTION @name@.await_lock(probe text, patience interval) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  deadline timestamptz := clock_timestamp() + patience;
BEGIN
  LOOP
    BEGIN
      EXECUTE probe;
      RAISE SQLSTATE 'SV003';
    EXCEPTION
      WHEN SQLSTATE 'SV003' OR insufficient_privilege THEN RETURN;
      WHEN lock_not_available THEN IF clock_timestamp() > deadline THEN RAISE; END IF;
    END;
    PERFORM pg_sleep(0.002);
  END LOOP;
END $$;

-- Makes a table leave, and waits for no lock. Only the first step must succeed.
CREATE OR REPLACE FUNCTION @name@.make_leave(leaving oid) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM @name@.record_departure(leaving);
  BEGIN
    PERFORM @name@.claim_followed();
    PERFORM @name@.record_last_doubts(leaving), @name@.doubt_if_overtaken(leaving);
    DELETE FROM @name@.followed WHERE member IN (
      SELECT member FROM @name@.followed WHERE root = leaving FOR UPDATE SKIP LOCKED);
  EXCEPTION WHEN OTHERS THEN
    NULL;
  END;
END $$;

-- Makes a table leave, and tries to take it out of the publication, where it could make the application's updates fail.
CREATE OR REPLACE FUNCTION @name@.stop_following(leaving oid) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM @name@.make_leave(leaving);
  BEGIN
    INSERT INTO @name@.withdrawn SELECT leaving FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid
      WHERE pubname = '@name@' AND prrelid = leaving AND prqual IS NULL AND prattrs IS NULL;
    PERFORM @name@.run_without_triggers(ARRAY(SELECT format('ALTER PUBLICATION @name@ DROP TABLE %s', leaving::regclass)
      FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid WHERE pubname = '@name@' AND prrelid = leaving));
  EXCEPTION WHEN OTHERS THEN
    NULL;
  END;
END $$;

-- Makes these partitions `former_members`, and forgets those that were removed before anything that the slot still has.
CREATE OR REPLACE FUNCTION @name@.remove_members(parent oid, removed oid[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  oldest int8 := (SELECT min(restart_lsn) - '0/0' FROM pg_get_replication_slots() WHERE starts_with(slot_name, '@name@_'));
BEGIN
  IF removed = '{}' THEN RETURN; END IF;
  WITH gone AS (DELETE FROM @name@.followed WHERE root = parent AND member IN (SELECT unnest(removed)) RETURNING member, since)
  UPDATE @name@.followed SET former_members = (SELECT jsonb_agg(entry) FROM (
      SELECT entry FROM jsonb_array_elements(former_members) entry WHERE (entry ->> 'until')::int8 >= oldest
      UNION ALL SELECT jsonb_build_object('member', gone.member::int8, 'since', gone.since, 'until', @name@.wal_end(),
        'remover', pg_current_xact_id()::xid::text::int8) FROM gone) entries)
    WHERE member = parent;
END $$;

-- Prepares the table's new partitions and forgets those that have gone. Returns whether rows came or went with them.
CREATE OR REPLACE FUNCTION @name@.update_partitions(parent oid) RETURNS bool LANGUAGE plpgsql AS $$
DECLARE
  members oid[] := @name@.members(parent);
  added oid[] := ARRAY(SELECT unnest(members) EXCEPT SELECT member FROM @name@.followed WHERE root = parent);
  removed oid[] := ARRAY(SELECT member FROM @name@.followed WHERE root = parent EXCEPT SELECT unnest(members));
BEGIN
  IF added || removed = '{}' THEN RETURN false; END IF;
  IF added <> '{}' THEN
    PERFORM @name@.run_without_triggers(ARRAY(SELECT statement FROM @name@.relation_preparations(added)));
    INSERT INTO @name@.followed (member, root, storage, columns, since)
      SELECT relation, parent, storage, columns, @name@.wal_end() FROM @name@.rewrite_signs() WHERE relation = ANY (added)
      ON CONFLICT (member) DO UPDATE SET root = parent, stamp = NULL, storage = excluded.storage, columns = excluded.columns,
        since = excluded.since, detached_by = NULL;
  END IF;
  -- A command keeps its lock on a partition that it removes.
  IF removed <> '{}' AND NOT removed <@ ARRAY(SELECT relation FROM pg_locks WHERE pid = pg_backend_pid() AND mode = 'AccessExclusiveLock') THEN
    PERFORM @name@.record_passing_migration(parent);
  END IF;
  PERFORM @name@.remove_members(parent, removed);
  PERFORM @name@.account_for_links(parent, added, removed);
  RETURN removed <> '{}' OR EXISTS (SELECT FROM unnest(added) member WHERE pg_relation_size(member) > 0);
END $$;

-- The columns that were added with a default which older rows do not store.
CREATE OR REPLACE FUNCTION @name@.defaulted_slots(root oid) RETURNS int[] LANGUAGE sql STABLE AS $$
  SELECT ARRAY(SELECT attnum - 1 FROM pg_attribute WHERE attrelid = root AND attname IN (
    SELECT attname FROM pg_attribute WHERE attrelid = ANY (@name@.members(root)) AND atthasmissing))
$$;

-- Writes a table's new definition to the log, or makes the table leave if that cannot be done exactly. `types` are
-- the types that the command has changed.
CREATE OR REPLACE FUNCTION @name@.announce_migration(root oid, types oid[]) RETURNS void LANGUAGE plpgsql
SET lock_timeout = '500ms' AS $$
DECLARE
  repartitioned bool;
  novelties text[];
  definition json;
BEGIN
  IF @name@.has_own_failure() THEN RAISE 'a new baseline would hide what the failed trigger missed'; END IF;
  PERFORM @name@.claim_followed();
  -- This row lock orders a migration of the table and one of its types, which share no other lock and would each
  -- describe the table without the other's change. The write also tells an older snapshot that it is stale.
  PERFORM @name@.await_lock(format('SELECT FROM @name@.followed WHERE member = %L FOR NO KEY UPDATE NOWAIT', member), '500ms')
    FROM @name@.followed WHERE member = announce_migration.root AND xmax <> '0';
  UPDATE @name@.followed SET stamp = stamp WHERE member = announce_migration.root;
  -- Printing an index's expression locks the table.
  IF EXISTS (SELECT FROM pg_index WHERE indrelid = root AND indexprs IS NOT NULL) THEN
    PERFORM @name@.await_lock(format('LOCK ONLY %s IN ACCESS SHARE MODE NOWAIT', root::regclass), '500ms');
  END IF;
  PERFORM @name@.record_unannounced_rewrite(root);
  PERFORM @name@.remember_storage(root);
  IF @name@.why_unsupported(root) IS NULL THEN repartitioned := @name@.update_partitions(root); END IF;
  PERFORM @name@.check_at_commit(announce_migration.root, array_agg(used)) FROM @name@.followed, unnest(@name@.custom_types(member)) used
    WHERE member = announce_migration.root AND 'in ' || used <> ALL (premises) HAVING count(*) > 0;
  novelties := @name@.update_baseline(root, true);
  -- If a partition's TRUNCATE trigger has changed, it may have been disabled, and so have missed a truncation. For a key's, see keys.sql.
  IF repartitioned IS NULL OR NOT @name@.is_intact(root) OR EXISTS (SELECT FROM unnest(novelties) subject WHERE subject LIKE 'trigger %')
      OR repartitioned AND @name@.has_deferrable_key(root) THEN
    -- Changing the publication keeps a lock on the whole table, so one that is harmless there stays.
    IF repartitioned IS NULL AND EXISTS (SELECT FROM pg_locks WHERE pid = pg_backend_pid() AND relation = root AND mode = 'AccessExclusiveLock')
        OR @name@.lacks_identity(root) OR NOT @name@.has_printable_names(root) OR @name@.partial_publications(root) <> '{}'
        OR @name@.publication_preparations(root) <> '{}' THEN
      PERFORM @name@.stop_following(root);
    ELSE
      PERFORM @name@.make_leave(root);
    END IF;
    RETURN;
  END IF;
  -- A later command could give the table its former key back before any check has looked.
  PERFORM @name@.put_in_doubt(root) WHERE @name@.has_other_key_index(root);
  -- A command on a type holds no lock on the table, which may have been dropped by now.
  SELECT described INTO STRICT definition FROM @name@.describe(root) described WHERE described IS NOT NULL;
  PERFORM @name@.emit(json_build_object('Migrated', json_build_object(
    'table', definition,
    'repartitioned', repartitioned,
    -- A definition shows an enum's labels, but not what is inside a composite or a range.
    'rewritten', ARRAY(SELECT attnum - 1 FROM pg_attribute WHERE attrelid = root AND NOT attisdropped
      AND CASE WHEN atttypid = ANY (types) THEN @name@.describe_type(atttypid, -1, 0) ->> 'kind' IN ('Other', 'Composite', 'Reference') END),
    'defaulted', @name@.defaulted_slots(root))));
EXCEPTION WHEN OTHERS THEN
  -- Changing the publication would wait for the same transaction again, and would keep a lock that it may want.
  IF SQLSTATE = '55P03' AND NOT @name@.lacks_identity(root) THEN
    PERFORM @name@.make_leave(root);
  ELSE
    PERFORM @name@.stop_following(root);
  END IF;
END $$;

-- These types, and every array, domain, range and composite that is made from them.
CREATE OR REPLACE FUNCTION @name@.containing_types(types oid[]) RETURNS oid[] LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN ARRAY(WITH RECURSIVE containing(type_oid) AS (
    SELECT unnest(types)
    UNION SELECT CASE WHEN classid = 'pg_type'::regclass THEN objid ELSE (SELECT reltype FROM pg_class WHERE oid = objid) END
      FROM containing JOIN pg_depend ON refclassid = 'pg_type'::regclass AND refobjid = type_oid
      WHERE classid IN ('pg_type'::regclass, 'pg_class'::regclass)
  ) SELECT type_oid FROM containing WHERE type_oid <> 0);
END $$;

CREATE OR REPLACE FUNCTION @name@.is_written_by_others(ours regclass) RETURNS bool LANGUAGE sql AS $$
  SELECT EXISTS (SELECT FROM pg_locks WHERE relation = ours AND mode = 'RowExclusiveLock'
    AND database = (SELECT oid FROM pg_database WHERE datname = current_database()) AND pid IS DISTINCT FROM pg_backend_pid())
$$;

-- Announces each followed table that the command may have changed. It describes no others: the command holds no lock
-- on them, so their definitions could be stale by the time it commits.
CREATE OR REPLACE FUNCTION @name@.announce_affected_tables(relations oid[], types oid[], schemas oid[], publication bool)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  affected oid;
  row_types oid[];
  containing oid[];
BEGIN
  -- A change to a parent reaches its children.
  relations := ARRAY(SELECT unnest(@name@.members(relation)) FROM unnest(relations) relation);
  PERFORM @name@.exclude_joins_of_keys(relations);
  row_types := ARRAY(SELECT reltype FROM pg_class WHERE oid = ANY (relations) AND reltype <> 0);
  containing := @name@.containing_types(types || row_types);
  -- A composite is reported as a relation. A table's row type counts only if more than its own array contains it.
  IF types <> '{}' OR schemas <> '{}' OR cardinality(containing) > 2 * cardinality(row_types)
      OR EXISTS (SELECT FROM pg_class WHERE oid = ANY (relations) AND relkind = 'c') THEN
    -- See `block_migrations`.
    LOCK @name@.settings IN ROW EXCLUSIVE MODE;
    -- See `on_detach`.
    INSERT INTO @name@.lapses (may_overlap) SELECT true WHERE @name@.is_written_by_others('@name@.detaching');
    containing := @name@.containing_types(types || row_types);
  END IF;
  types := containing;
  relations := relations
    || ARRAY(SELECT inhparent FROM pg_inherits WHERE inhrelid = ANY (relations))
    || ARRAY(SELECT typrelid FROM pg_type WHERE oid = ANY (types));
  IF schemas <> '{}' THEN
    -- A definition names the schema of the table, and those of its enums.
    relations := relations || ARRAY(SELECT oid FROM pg_class WHERE relnamespace = ANY (schemas))
      || ARRAY(SELECT typrelid FROM pg_type WHERE oid IN (SELECT unnest(@name@.containing_types(
        ARRAY(SELECT oid FROM pg_type WHERE typnamespace = ANY (schemas) AND typtype = 'e')))));
  END IF;
  IF @name@.must_avoid_followed() THEN
    PERFORM @name@.depart_unannounced(relations, publication);
    RETURN;
  END IF;
  IF publication THEN
    relations := relations || ARRAY(SELECT root FROM @name@.followed WHERE member = root AND stamp <> @name@.continuity_stamp(root));
  END IF;
  FOR affected IN SELECT DISTINCT root FROM @name@.followed WHERE member = ANY (relations) ORDER BY root LOOP
    IF publication IS NOT TRUE THEN PERFORM @name@.record_unannounced_withdrawal(affected); END IF;
    PERFORM @name@.announce_migration(affected, types);
    PERFORM @name@.remember_schemas(affected, schemas);
  END LOOP;
END $$;

-- Whether this transaction has written a catalog row of the type, schema or publication. Postgres also reports
-- `ALTER ... OWNER TO` the present owner, which writes nothing and which any role may run on any of them.
CREATE OR REPLACE FUNCTION @name@.has_altered(class regclass, object oid) RETURNS bool LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (SELECT FROM (
      SELECT xmin FROM pg_namespace WHERE class = 'pg_namespace'::regclass AND oid = object
      UNION ALL SELECT xmin FROM pg_publication WHERE class = 'pg_publication'::regclass AND oid = object
      UNION ALL SELECT xmin FROM pg_type WHERE class = 'pg_type'::regclass AND oid = object
      UNION ALL SELECT xmin FROM pg_enum WHERE class = 'pg_type'::regclass AND enumtypid = object
      UNION ALL SELECT xmin FROM pg_constraint WHERE class = 'pg_type'::regclass AND contypid = object
      UNION ALL SELECT a.xmin FROM pg_type t JOIN pg_attribute a ON attrelid = typrelid
        WHERE class = 'pg_type'::regclass AND t.oid = object
    ) written(writer) WHERE @name@.transaction_status(writer) = 'in progress');
END $$;

-- The types whose output function or extension the command has written.
CREATE OR REPLACE FUNCTION @name@.reprinted_types() RETURNS oid[] LANGUAGE plpgsql AS $$
BEGIN
  RETURN ARRAY(SELECT type_oid FROM @name@.printers(ARRAY(SELECT oid FROM pg_type WHERE oid >= 16384 AND typoutput::oid >= 16384))
    WHERE CASE WHEN object IN (SELECT objid FROM pg_event_trigger_ddl_commands()) THEN @name@.transaction_status(made) = 'in progress' END);
END $$;

-- Runs after a command, and after it has dropped objects.
CREATE OR REPLACE FUNCTION @name@.on_command() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER
SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on
SET lock_timeout = '1s' SET jit = off SET plan_cache_mode = force_generic_plan AS $$
DECLARE
  relations oid[];
  types oid[];
  schemas oid[];
  publication bool;
  released oid[];
  replaced jsonb;
  objection text[];
BEGIN
  -- Outside the block below, so that a failure there does not undo it.
  IF TG_EVENT <> 'sql_drop' THEN
    PERFORM set_config('@name@.depth', left(current_setting('@name@.depth', true), -1), true);
  END IF;
  <<following>>
  BEGIN
    IF @name@.are_triggers_suppressed() THEN RETURN; END IF;
    IF TG_EVENT = 'sql_drop' THEN
      SELECT array_agg(CASE WHEN object_type IN ('trigger', 'table constraint', 'default value')
            THEN to_regclass(format('%I.%I', address_names[1], address_names[2]))::oid ELSE objid END)
          FILTER (WHERE object_type IN ('table', 'table column', 'composite type column', 'trigger', 'table constraint')
            OR object_type = 'default value' AND (normal OR TG_TAG LIKE 'DROP%')),
          bool_or(object_type LIKE 'publication%')
        INTO relations, publication FROM pg_event_trigger_dropped_objects() WHERE NOT is_temporary;
    ELSE
      SELECT array_agg(CASE WHEN object_type = 'trigger' THEN (SELECT tgrelid FROM pg_trigger WHERE oid = objid) ELSE objid END)
          FILTER (WHERE classid = 'pg_class'::regclass AND object_type NOT IN ('index', 'sequence') OR object_type = 'trigger'),
          array_agg(objid) FILTER (WHERE classid = 'pg_type'::regclass AND command_tag LIKE 'ALTER%'),
          array_agg(objid) FILTER (WHERE classid = 'pg_namespace'::regclass AND command_tag LIKE 'ALTER%'),
          bool_or(object_type LIKE 'publication%')
        INTO relations, types, schemas, publication FROM pg_event_trigger_ddl_commands()
        WHERE schema_name IS DISTINCT FROM 'pg_temp' AND command_tag <> 'COMMENT' AND CASE
          WHEN object_type IN ('type', 'schema', 'publication') THEN @name@.has_altered(classid, objid)
          -- A new table matters only as a partition or a child.
          WHEN command_tag = 'CREATE TABLE' THEN EXISTS (SELECT FROM pg_inherits WHERE inhrelid = objid)
          ELSE true END;
      IF TG_TAG ~ 'FUNCTION|ROUTINE|EXTENSION' THEN types := nullif(types || @name@.reprinted_types(), '{}'); END IF;
      IF TG_TAG LIKE '% SUBSCRIPTION' THEN
        relations := relations || @name@.stopping_subscriptions() || @name@.stopped_by_generated_columns();
      END IF;
      -- These commands report no table, yet can write a column's catalog row. That would look like an unannounced
      -- migration that was undone, so announce the tables in which they have.
      IF TG_TAG IN ('GRANT', 'REVOKE', 'DROP OWNED', 'CREATE SCHEMA') THEN
        IF @name@.must_avoid_followed() THEN
          relations := relations || @name@.watched_with_written_columns();
        ELSE
          schemas := schemas || @name@.schemas_to_announce();
          relations := relations || ARRAY(SELECT root FROM @name@.followed WHERE member = root AND CASE WHEN EXISTS (SELECT FROM pg_attribute a
              WHERE attrelid = root AND attnum > 0 AND CASE WHEN age(a.xmin) <= 0 THEN @name@.transaction_status(a.xmin) = 'in progress' END)
            THEN premises IS NULL OR EXISTS (SELECT FROM @name@.deviations(root, premises))
              OR EXISTS (SELECT FROM @name@.rewritten_columns(root)) END);
        END IF;
      END IF;
      -- A temporary table is not followed, but it can be the child of one that is.
      relations := relations || ARRAY(SELECT inhparent FROM pg_event_trigger_ddl_commands() JOIN pg_inherits ON inhrelid = objid
        WHERE schema_name = 'pg_temp' AND object_type = 'table') || @name@.tables_tied_to_a_session();
    END IF;
    IF publication AND TG_TAG LIKE '% PUBLICATION' THEN objection := @name@.objection_to_publication(); END IF;
    EXIT following WHEN objection IS NOT NULL;
    -- A trigger on a temporary table is not reported as temporary.
    relations := (SELECT array_agg(relation) FROM unnest(relations) relation WHERE relation IS NOT NULL
      AND NOT EXISTS (SELECT FROM pg_class WHERE oid = relation AND relpersistence = 't'));
    IF coalesce(relations, types, schemas) IS NOT NULL OR publication THEN
      IF NOT @name@.must_avoid_followed() THEN
        -- This must stay a plain assignment, as must the other one to `replaced`.
        replaced := @name@.rows_replaced_meanwhile(relations || types || schemas);
        PERFORM @name@.doubt_overwritten_rows(replaced);
        PERFORM @name@.depart_tables_hidden_by_snapshot();
      END IF;
      PERFORM @name@.keep_all_writable(CASE WHEN publication THEN NULL ELSE coalesce(relations, '{}') END);
      PERFORM @name@.announce_affected_tables(coalesce(relations, '{}'), coalesce(types, '{}'), coalesce(schemas, '{}'), publication);
      IF TG_TAG = 'ALTER TABLE' AND relations IS NOT NULL THEN PERFORM @name@.guard_against_pg_upgrade(relations); END IF;
    END IF;
    released := @name@.released_objects();
    replaced := @name@.rows_before_command(released);
    PERFORM @name@.account_for_released(released, replaced);
  EXCEPTION WHEN OTHERS THEN
    PERFORM @name@.give_up(NULL, SQLERRM);
    IF SQLSTATE = 'SV005' THEN PERFORM @name@.keep_writable_after_failure(relations, publication); END IF;
  END;
  IF objection IS NOT NULL THEN
    RAISE object_not_in_prerequisite_state USING
      MESSAGE = format('this publication would leave out a column of %s, whose updates would then fail', objection[1]),
      DETAIL = '@name@ needs REPLICA IDENTITY FULL to sync a table, and Postgres then requires every publication to have all of its columns.',
      HINT = format('Publish every column, including generated ones. Or stop syncing it, by running this first in the same transaction: %s', objection[2]);
  END IF;
END $$;

-- Whether the running ALTER TABLE may mention the name. It is false only if it certainly does not. `context` is the
-- trigger's call stack, which quotes the statement if a function ran it.
CREATE OR REPLACE FUNCTION @name@.may_name(wanted text, context text) RETURNS bool LANGUAGE sql AS $$
  SELECT CASE WHEN statement ~* 'alter\s+table' AND statement !~* 'u&|extension' AND plain ~ '^[A-Za-z0-9_]{1,59}$'
    THEN statement ~* ('\m' || plain || '\M') ELSE true END
  FROM (SELECT wanted COLLATE "C", CASE WHEN strpos(context, chr(10)) = 0 THEN current_query()
    WHEN split_part(context, chr(10), 2) LIKE 'SQL statement "%' THEN context END COLLATE "C") s(plain, statement)
$$;

-- Postgres does not say which columns a rewrite changes, so they are found by elimination. Changing a column
-- writes its catalog row, removes its statistics, and takes a statement that names it.
CREATE OR REPLACE FUNCTION @name@.on_rewrite() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER
SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on SET lock_timeout = '1s' SET jit = off AS $$
DECLARE
  rewritten oid := pg_event_trigger_table_rewrite_oid();
  top oid := coalesce(pg_partition_root(rewritten)::oid, rewritten);
  -- An older snapshot could miss the table's joining, or see statistics that are gone.
  is_current bool := current_setting('transaction_isolation') = 'read committed';
  context text;
BEGIN
  GET DIAGNOSTICS context = PG_CONTEXT;
  IF NOT @name@.must_avoid_followed() THEN
    IF is_current AND NOT EXISTS (SELECT FROM @name@.followed WHERE member = top) THEN RETURN; END IF;
    PERFORM @name@.record_unannounced_rewrite(top);
  END IF;
  PERFORM set_config('@name@.excused', concat_ws(' ', current_setting('@name@.excused', true), rewritten), true);
  PERFORM @name@.emit(json_build_object('Rewriting', json_build_array(top::int8, ARRAY(
    SELECT whole.attnum - 1 FROM pg_attribute part JOIN pg_attribute whole USING (attname),
      pg_class c JOIN pg_namespace n ON n.oid = relnamespace
    WHERE part.attrelid = rewritten AND whole.attrelid = top AND c.oid = rewritten AND part.attnum > 0
      AND age(part.xmin) <= 0 AND @name@.may_name(part.attname, context)
      AND NOT (is_current AND EXISTS (SELECT FROM pg_stats s
        WHERE schemaname = nspname AND tablename = relname AND s.attname = part.attname))))));
EXCEPTION WHEN OTHERS THEN
  PERFORM @name@.give_up(top, SQLERRM);
END $$;

-- Runs before a command, and is not told what the command will touch.
CREATE OR REPLACE FUNCTION @name@.on_start() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER
SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on
SET lock_timeout = '1s' SET jit = off SET plan_cache_mode = force_generic_plan AS $$
DECLARE
  -- The setting has a dot for each command that this one is nested in. Their work has yet to be announced, so a
  -- nested command must look only for the unannounced migrations of other transactions.
  depth text := coalesce(current_setting('@name@.depth', true), '');
BEGIN
  PERFORM set_config('@name@.depth', depth || '.', true);
  BEGIN
    -- This command fails if its transaction has written anything, and it changes no table's values.
    IF TG_TAG = 'DROP INDEX' AND current_query() COLLATE "C" ~* '\mconcurrently\M' THEN RETURN; END IF;
    IF @name@.are_triggers_suppressed() THEN RETURN; END IF;
    IF NOT @name@.must_avoid_followed() THEN
      IF depth = '' OR @name@.has_own_failure() THEN
        PERFORM @name@.record_unannounced_migration(@name@.changed_tables());
        PERFORM set_config('@name@.excused', array_to_string(ARRAY(SELECT member FROM @name@.replaced_storage()), ' '), true);
      ELSE
        PERFORM @name@.record_unannounced_migration(@name@.migrated_by_others(@name@.changed_tables()));
      END IF;
    END IF;
    -- DETACH PARTITION CONCURRENTLY cannot run inside a function, so its text is the client's query.
    IF TG_TAG = 'ALTER TABLE' AND current_query() COLLATE "C" ~* '\mdetach\M.*\mconcurrently\M' THEN
      PERFORM @name@.check_at_commit(NULL, NULL);
    END IF;
  EXCEPTION WHEN OTHERS THEN
    PERFORM @name@.give_up(NULL, SQLERRM);
  END;
END $$;

-- DETACH PARTITION CONCURRENTLY hides the partition in a first transaction, at whose end no event trigger fires.
-- A deferred trigger does, so a row is passed through this table to queue one.
CREATE TABLE IF NOT EXISTS @name@.detaching ();
ALTER TABLE @name@.detaching REPLICA IDENTITY FULL, ADD IF NOT EXISTS retyped oid, ADD IF NOT EXISTS is_probe bool, ADD IF NOT EXISTS gained oid[];

CREATE OR REPLACE FUNCTION @name@.check_at_commit(retyped oid, gained oid[]) RETURNS void LANGUAGE plpgsql SET enable_seqscan = off AS $$
DECLARE
  place tid;
BEGIN
  INSERT INTO @name@.detaching (retyped, gained) VALUES (retyped, gained) RETURNING ctid INTO place;
  DELETE FROM @name@.detaching WHERE ctid = place;
END $$;

-- Whether SET CONSTRAINTS has made that trigger fire before the commit.
CREATE OR REPLACE FUNCTION @name@.is_fired_early() RETURNS bool LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO @name@.detaching (is_probe) VALUES (true);
  RAISE SQLSTATE 'SV003';
EXCEPTION
  WHEN SQLSTATE 'SV003' THEN RETURN false;
  WHEN SQLSTATE 'SV004' THEN RETURN true;
END $$;

-- Runs at commit, and makes the table leave if this transaction has begun to detach one of its partitions. So does the table
-- `retyped`, which has begun to use a type, if a change to that type may have overlapped and so not seen the table.
--
-- Such a change can still begin after this, as when the transaction is prepared. Only the check finds that, once both have
-- committed. So each of the two leaves a note, and the later one's tells the check to make only that table leave.
CREATE OR REPLACE FUNCTION @name@.on_detach() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER
SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on SET lock_timeout = '1s' AS $$
DECLARE
  detached oid;
BEGIN
  IF NEW.is_probe THEN RAISE SQLSTATE 'SV004'; END IF;
  BEGIN
    IF @name@.is_fired_early() THEN
      SET CONSTRAINTS @name@.on_detach DEFERRED;
      PERFORM @name@.check_at_commit(NEW.retyped, NEW.gained);
      RETURN NULL;
    END IF;
    SELECT @name@.root_beyond_pending_links(inhparent) INTO detached FROM pg_inherits
      WHERE CASE WHEN inhdetachpending THEN @name@.transaction_status(xmin) = 'in progress' END;
    IF FOUND THEN
      -- See `block_migrations`.
      LOCK @name@.settings IN ROW EXCLUSIVE MODE;
      PERFORM @name@.record_departure(detached), @name@.doubt_if_overtaken(detached);
    END IF;
    IF NEW.retyped IS NULL THEN RETURN NULL; END IF;
    INSERT INTO @name@.lapses (may_overlap) VALUES (true);
    IF @name@.is_written_by_others('@name@.settings') THEN
      PERFORM @name@.record_departure(NEW.retyped), @name@.doubt_if_overtaken(NEW.retyped, NEW.gained);
    ELSIF EXISTS (SELECT FROM @name@.followed, @name@.deviations(member, premises) WHERE member = NEW.retyped AND subject LIKE 'in %') THEN
      PERFORM @name@.record_departure(NEW.retyped), @name@.doubt_if_overtaken(NEW.retyped, NEW.gained);
    END IF;
  EXCEPTION WHEN OTHERS THEN
    PERFORM @name@.give_up(coalesce(NEW.retyped, detached), SQLERRM);
  END;
  RETURN NULL;
END $$;

DROP TRIGGER IF EXISTS on_detach ON @name@.detaching;
CREATE CONSTRAINT TRIGGER on_detach AFTER INSERT ON @name@.detaching INITIALLY DEFERRED
  FOR EACH ROW EXECUTE FUNCTION @name@.on_detach();
ALTER TABLE @name@.detaching ENABLE ALWAYS TRIGGER on_detach;

-- The TRUNCATE trigger of each partition. Postgres streams no truncation of a partition that is published through its
-- root, and the catalog shows only a new file, as after a VACUUM FULL. So nothing else would notice it, and unlike the
-- event triggers this one lets its errors out: a truncation commits with its event or with a doubt, or not at all.
CREATE OR REPLACE FUNCTION @name@.truncated() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER
SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on AS $$
DECLARE
  root oid := pg_partition_root(TG_RELID);
BEGIN
  IF root IS NULL THEN RETURN NULL; END IF;
  -- A wait here could last as long as a backup, and would keep the partition locked.
  BEGIN
    LOCK @name@.facts IN ROW EXCLUSIVE MODE NOWAIT;
  EXCEPTION WHEN lock_not_available THEN
    PERFORM @name@.put_in_doubt(root);
    RETURN NULL;
  END;
  -- The event is for any history, since an old snapshot may see the secret of one that has ended.
  PERFORM @name@.emit_in(NULL, json_build_object('Fact', json_build_object('Truncated', root::int8)));
  RETURN NULL;
END $$;

-- Ends a trigger that has failed, and lets the application's command go on. If the trigger knew its table, that table
-- leaves. Otherwise the catalog check finds what the command changed, and those tables leave.
--
-- A role that could make the record fail too could hide a migration, so then the command fails. That is unless the schema is
-- damaged, or our table is locked and both roles could as well switch the triggers off. Others can queue for a lock on it.
CREATE OR REPLACE FUNCTION @name@.give_up(root oid, reason text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  RAISE LOG '@name@ could not follow a command: %', reason;
  BEGIN
    IF root IS NOT NULL THEN
      PERFORM @name@.record_departure(root);
      RETURN;
    END IF;
  EXCEPTION WHEN OTHERS THEN
    NULL;
  END;
  IF @name@.has_own_failure() THEN RETURN; END IF;
  INSERT INTO @name@.trigger_failures DEFAULT VALUES;
  -- The command may have written no catalog, and only a check removes the row. This is `request_check`, without its reads.
  BEGIN
    PERFORM lo_unlink(lo_create(0));
  EXCEPTION WHEN insufficient_privilege OR lock_not_available THEN
    NULL;
  END;
EXCEPTION
  WHEN syntax_error_or_access_rule_violation OR invalid_schema_name THEN NULL;
  WHEN lock_not_available OR deadlock_detected THEN IF NOT @name@.is_blocked_among_administrators() THEN RAISE; END IF;
END $$;
