-- Finding migrations that got past the event triggers, by comparing a table's catalog rows with its *baseline* in
-- `followed`. Where there are no event triggers, inference.sql takes the place of this script.
--
-- A baseline is a set of *subjects*, such as a column, each with the states that it is known to have had. A harmless
-- change only adds subjects. A known subject in an unknown state is a *deviation*, and shows that values may have
-- changed. The triggers replace the baseline whenever they announce a migration.

-- The status of the transaction that a row names in `xmin` or `xmax`. A visible row whose writer is `in progress`
-- was written by this transaction. Postgres forgets the status of old ones, and those have `committed`.
CREATE OR REPLACE FUNCTION @name@.transaction_status(writer xid) RETURNS text LANGUAGE plpgsql STRICT AS $$
BEGIN
  RETURN coalesce(pg_xact_status(@name@.full_xid(writer, pg_current_xact_id())), 'committed');
EXCEPTION WHEN invalid_parameter_value THEN
  -- The number has wrapped around since, and seems to be in the future.
  RETURN 'committed';
END $$;

-- Whether a row that an old snapshot sees, with this `xmax`, has been updated or deleted since.
CREATE OR REPLACE FUNCTION @name@.is_replaced(ended xid) RETURNS bool LANGUAGE sql AS $$
  SELECT CASE WHEN ended = '0' THEN false ELSE @name@.transaction_status(ended) = 'committed' END
$$;

CREATE OR REPLACE FUNCTION @name@.is_serializable() RETURNS bool LANGUAGE sql STABLE AS $$
  SELECT current_setting('transaction_isolation') = 'serializable'
$$;

-- What a rewrite of each relation would change. `storage` changes with every rewrite. It is the TOAST table if
-- there is one, which a vacuum keeps. A column's version changes when the column is retyped. That also
-- makes its default anew, which is the better sign, since a vacuum writes the row of a column that was added with one.
-- This is inlined, so a caller that asks only for the storage of thousands of partitions pays only for that.
CREATE OR REPLACE FUNCTION @name@.rewrite_signs(OUT relation oid, OUT storage oid, OUT columns text[]) RETURNS SETOF record
LANGUAGE sql STABLE AS $$
  SELECT c.oid, coalesce(nullif(reltoastrelid, 0), relfilenode),
    ARRAY(SELECT CASE WHEN atthasdef THEN (SELECT 'default ' || oid FROM pg_attrdef WHERE adrelid = attrelid AND adnum = attnum)
        ELSE a.xmin::text END
      FROM pg_attribute a WHERE attrelid = c.oid AND attnum > 0 ORDER BY attnum)
  FROM pg_class c
$$;

-- A member's `files` with the present one at the front. A new member has no list yet, and may have had the file `first`.
CREATE OR REPLACE FUNCTION @name@.with_file(files oid[], first oid, present oid) RETURNS oid[] LANGUAGE sql IMMUTABLE AS $$
  SELECT present || (array_remove(coalesce(files, array_remove(ARRAY[first], NULL)), present))[:15]
$$;

CREATE OR REPLACE FUNCTION @name@.remember_storage(joined oid) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  -- This comes first, since it tells a new column by the old `columns`.
  PERFORM @name@.remember_column_versions(joined);
  UPDATE @name@.followed f SET storage = now.storage, columns = now.columns,
      files = @name@.with_file(files, CASE WHEN reltoastrelid = 0 THEN f.storage END, relfilenode)
    FROM @name@.rewrite_signs() now JOIN pg_class c ON c.oid = relation
    WHERE root = joined AND relation = member AND (f.storage, f.columns, files[1]) IS DISTINCT FROM (now.storage, now.columns, relfilenode);
END $$;

-- Whether a member has been rewritten with other values. That changes both signs: VACUUM FULL changes only the
-- storage, and a harmless migration only the columns. A table that no publication names can also be made unlogged and
-- logged again, which changes only its TOAST table.
CREATE OR REPLACE FUNCTION @name@.was_rewritten(joined oid) RETURNS bool LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (SELECT FROM @name@.followed f JOIN @name@.rewrite_signs() now ON relation = member
    WHERE root = joined AND CASE WHEN f.storage <> now.storage THEN f.columns <> now.columns
      OR EXISTS (SELECT FROM pg_publication, pg_class c
        WHERE pubname = '@name@' AND puballtables AND c.oid = member AND reltoastrelid <> 0) END);
END $$;

-- The table's subjects and their current states. `made` is the transaction that wrote the state, if it is in one
-- catalog row. No name is read through a cache, as by a cast to regclass, since that could be newer than the
-- snapshot.
CREATE OR REPLACE FUNCTION @name@.catalog_state(root oid) RETURNS TABLE (subject text, state text, made xid)
LANGUAGE plpgsql STABLE AS $$
DECLARE
  members oid[] := @name@.members(root);
  types oid[] := @name@.custom_types(root);
BEGIN
  -- These are things whose removal would leave no catalog row behind to show it.
  RETURN QUERY SELECT 'table', concat_ws(' ', @name@.publication_version(root), cardinality(members),
    (SELECT oid FROM pg_constraint WHERE conrelid = root AND contype = 'p')), NULL::xid
  UNION ALL SELECT 'in ' || unnest(members || types), NULL, NULL
  UNION ALL SELECT * FROM @name@.key_state(members);
  IF cardinality(members || types) > 1 THEN
    RETURN QUERY SELECT 'in ' || inhparent, concat_ws(' ', inhrelid, xmin), xmin FROM pg_inherits WHERE inhparent = ANY (members)
    UNION ALL SELECT 'partition ' || oid, (relpersistence, relreplident)::text, xmin FROM pg_class WHERE oid = ANY (members) AND oid <> root
    UNION ALL SELECT 'trigger ' || member, coalesce(t.xmin::text, 'none'), t.xmin
      FROM unnest(members) member LEFT JOIN pg_trigger t ON tgrelid = member AND tgname = '@name@_truncated'
    UNION ALL SELECT 'in ' || enumtypid, concat_ws(' ', oid, xmin), xmin FROM pg_enum WHERE enumtypid = ANY (types)
    UNION ALL SELECT 'in ' || t.oid, concat_ws(' ', attnum, a.xmin), a.xmin
      FROM pg_type t JOIN pg_attribute a ON attrelid = typrelid WHERE t.oid = ANY (types)
    UNION ALL SELECT 'printer ' || object, content, printer.made FROM @name@.printers(types) printer
    -- An output function that has been replaced and put back, by the rule for the pairs below.
    UNION ALL SELECT format('output %s of %s', p.oid, proowner), p.xmin::text, p.xmin FROM @name@.printers(types) JOIN pg_proc p ON p.oid = object
      WHERE proacl IS NULL;
  END IF;
  -- In the pairs below whose state is an `xmin`, the subject is what the row says. A row that says the same under a
  -- new `xmin` has been changed and changed back. A repeated GRANT does that too, so types with privileges are exempt.
  -- Many commands write pg_class, so the table's row type stands in for it.
  RETURN QUERY SELECT trace.* FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace JOIN pg_type t ON t.oid = reltype,
    LATERAL (VALUES ('name', (relname, relnamespace)::text, c.xmin), ('schema ' || n.oid, nspname::text, n.xmin),
      ((typname, typnamespace, typowner)::text, CASE WHEN typacl IS NULL THEN t.xmin::text END, t.xmin)) trace
    WHERE c.oid = root
  -- An enum's name matters too, since a filter can cast to it.
  UNION ALL SELECT trace.* FROM pg_type t JOIN pg_namespace n ON n.oid = typnamespace,
    LATERAL (VALUES ('name ' || t.oid, (typname, typnamespace)::text, t.xmin), ('schema ' || n.oid, nspname::text, n.xmin),
      ((typname, typnamespace, typowner)::text, CASE WHEN typacl IS NULL THEN t.xmin::text END, t.xmin)) trace
    WHERE t.oid = ANY (types) AND typtype = 'e'
  UNION ALL SELECT trace.*, a.xmin FROM pg_attribute a,
    LATERAL (SELECT CASE WHEN atthasdef THEN (SELECT min(relpersistence::text) FROM pg_attrdef d, pg_depend, pg_class used
      WHERE adrelid = root AND adnum = attnum AND classid = 'pg_attrdef'::regclass AND objid = d.oid
        AND refclassid = 'pg_class'::regclass AND used.oid = refobjid AND relpersistence = 't') END OFFSET 0) brief(sequence),
    LATERAL (VALUES ('column ' || attnum, (attname, atttypid, attcollation)::text),
      ('column ' || attnum, CASE WHEN NOT attnotnull THEN 'nullable' END),
      -- Every new column is a deviation, since a partition or a vacuum can hide that it had a default.
      ('column', attnum::text),
      -- Only a vacuum writes a column's row and fires no trigger, REASSIGN OWNED if the column has privileges, and the end of a
      -- session if its default uses a temporary sequence.
      (('version', attnum, atthasmissing, sequence)::text, CASE WHEN attacl IS NULL THEN a.xmin::text END),
      (('version', attnum, atthasmissing, sequence, (SELECT relowner FROM pg_class WHERE oid = root))::text, a.xmin::text)) trace
    WHERE attrelid = root AND attnum > 0;
END $$;

-- The table's `catalog_state` in the form of a baseline: each subject alone, and each subject with its state.
CREATE OR REPLACE FUNCTION @name@.current_baseline(root oid) RETURNS text[] LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN ARRAY(SELECT DISTINCT unnest(ARRAY[subject, concat_ws(' ', subject, state)]) COLLATE "C"
    FROM @name@.catalog_state(root) ORDER BY 1);
END $$;

-- Before version 36 a baseline lacked the versions of output functions.
UPDATE @name@.followed SET premises = premises || ARRAY(SELECT premise FROM unnest(@name@.current_baseline(member)) premise WHERE premise LIKE 'output %')
  WHERE EXISTS (SELECT FROM unnest(premises) premise WHERE premise LIKE 'printer %')
    AND NOT EXISTS (SELECT FROM unnest(premises) premise WHERE premise LIKE 'output %');

-- The subjects that the baseline has, but not in their current state.
CREATE OR REPLACE FUNCTION @name@.deviations(root oid, premises text[]) RETURNS TABLE (subject text, made xid)
LANGUAGE sql STABLE AS $$
  SELECT subject, made FROM @name@.catalog_state(root)
    WHERE concat_ws(' ', subject, state) NOT IN (SELECT unnest(premises)) AND subject IN (SELECT unnest(premises))
$$;

-- Whether a trigger has made the table leave.
CREATE OR REPLACE FUNCTION @name@.has_departed(root oid) RETURNS bool LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (SELECT FROM @name@.lapses WHERE root = leaving OR root <> ALL (kept));
END $$;

-- Whether a trigger has failed in this transaction, which may therefore have made a migration that nothing has announced.
CREATE OR REPLACE FUNCTION @name@.has_own_failure() RETURNS bool LANGUAGE plpgsql AS $$
BEGIN
  RETURN EXISTS (SELECT FROM @name@.trigger_failures WHERE @name@.transaction_status(xmin) = 'in progress');
END $$;

-- Whether this session has the installer's rights, and so has one whose lock keeps a failure from being recorded.
CREATE OR REPLACE FUNCTION @name@.is_blocked_among_administrators() RETURNS bool LANGUAGE plpgsql AS $$
BEGIN
  RETURN pg_has_role(session_user, current_user, 'MEMBER') AND EXISTS (SELECT FROM pg_locks JOIN pg_stat_activity USING (pid)
    WHERE relation = '@name@.trigger_failures'::regclass AND datname = current_database() AND pid <> pg_backend_pid()
      AND mode IN ('ShareLock', 'ShareRowExclusiveLock', 'ExclusiveLock', 'AccessExclusiveLock') AND pg_has_role(usesysid, current_user, 'MEMBER'));
END $$;

-- Whether the signs of an unannounced migration may be the work of a role that cannot switch the triggers off. It can make
-- them fail, or clear the settings by which they know its running command, or change a type just as a table begins to
-- use it. That must cost no table but its own.
CREATE OR REPLACE FUNCTION @name@.may_be_misled_by_an_owner() RETURNS bool LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (SELECT FROM @name@.trigger_failures) OR EXISTS (SELECT FROM @name@.lapses WHERE may_overlap)
    OR NOT pg_has_role(session_user, current_user, 'MEMBER');
END $$;

-- An extension can give a table a child and fire no event trigger, as TimescaleDB does with its chunks. A table that has one
-- cannot be followed anyway, so that is no reason to end the history.
CREATE OR REPLACE FUNCTION @name@.has_plain_child(root oid) RETURNS bool LANGUAGE sql STABLE AS $$
  SELECT EXISTS (SELECT FROM pg_inherits JOIN pg_class c ON c.oid = inhparent WHERE inhparent = root AND relkind = 'r')
$$;

-- Whether the signs of an unannounced migration of the table are accounted for by its departure. If that is not certain, this
-- accounts for them by putting the table in doubt. A SERIALIZABLE transaction must not read `lapses`, and one that has made
-- all other tables leave may not have looked at this one first.
CREATE OR REPLACE FUNCTION @name@.excuse(root oid) RETURNS bool LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF NOT @name@.is_serializable() THEN
    IF NOT EXISTS (SELECT FROM @name@.lapses WHERE root <> ALL (kept)) THEN
      IF @name@.has_departed(root) THEN RETURN true; END IF;
      IF NOT @name@.may_be_misled_by_an_owner() AND NOT @name@.has_plain_child(root) THEN RETURN false; END IF;
      -- A doubt alone would leave the table its baseline, and so the signs.
      PERFORM @name@.record_departure(root);
    END IF;
  END IF;
  PERFORM @name@.put_in_doubt(root);
  RETURN true;
END $$;

-- The same for the signs of a rewrite. If a member had no TOAST table, a vacuum can leave those: it writes the row of a column
-- that was added with a default, and a command that waited behind it can write any. That too must cost no other table.
CREATE OR REPLACE FUNCTION @name@.excuse_rewrite(parent oid) RETURNS bool LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF @name@.excuse(parent) THEN RETURN true; END IF;
  PERFORM FROM @name@.followed JOIN pg_class c ON c.oid = member
    WHERE root = parent AND storage NOT IN (relfilenode, reltoastrelid) AND (reltoastrelid = 0 OR storage = ANY (files));
  IF NOT FOUND OR @name@.migrated_by_others(ARRAY[parent]) <> '{}' THEN RETURN false; END IF;
  PERFORM @name@.record_departure(parent), @name@.put_in_doubt(parent);
  RETURN true;
END $$;

-- Whether a trigger has already recorded an unannounced migration in this history. A SERIALIZABLE transaction must
-- not read `lapses`, so it is told no.
CREATE OR REPLACE FUNCTION @name@.is_unannounced_migration_recorded() RETURNS bool LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF @name@.is_serializable() THEN RETURN false; END IF;
  RETURN EXISTS (SELECT FROM @name@.lapses JOIN @name@.settings ON misled = secret);
END $$;

-- Whether the values of one of these tables have changed at a place that the log does not show. It is also true if
-- that has been recorded of any table, or if the publication of catalog events has been altered.
CREATE OR REPLACE FUNCTION @name@.has_unannounced_migration(roots oid[]) RETURNS bool LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (SELECT FROM @name@.settings WHERE channel IS DISTINCT FROM @name@.events_publication_version())
    OR @name@.is_unannounced_migration_recorded()
    OR EXISTS (SELECT FROM @name@.followed WHERE member = ANY (roots) AND CASE WHEN premises IS NULL THEN false
      WHEN EXISTS (SELECT FROM @name@.deviations(root, premises)) THEN NOT @name@.excuse(root)
      WHEN @name@.was_rewritten(root) THEN NOT @name@.excuse_rewrite(root) END);
END $$;

-- Ends the history after a migration that got past the event triggers. A new secret gives the source a new identity,
-- and so begins an epoch.
CREATE OR REPLACE FUNCTION @name@.begin_new_history() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  UPDATE @name@.settings SET secret = gen_random_uuid()::text || gen_random_uuid(), channel = @name@.events_publication_version();
  DELETE FROM @name@.followed;
  DELETE FROM @name@.watched;
  DELETE FROM @name@.inferred;
  DELETE FROM @name@.harmless_writers;
  DELETE FROM @name@.lapses WHERE doubted IS NOT NULL OR released_by IS NOT NULL;
  -- In a restored copy these hold another server's positions.
  DELETE FROM @name@.lives;
END $$;

-- Must be called before replacing the baselines of these tables, which would otherwise hide an unannounced migration
-- that the catalog check has not seen yet.
CREATE OR REPLACE FUNCTION @name@.record_unannounced_migration(roots oid[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO @name@.lapses (misled) SELECT secret FROM @name@.settings
    WHERE @name@.has_unannounced_migration(roots) AND NOT @name@.is_unannounced_migration_recorded();
  PERFORM @name@.record_doubts(roots);
END $$;

-- Those of the tables that deviate by the work of a transaction that has committed. Not every sign says whose work it is, so
-- after a failure any table counts that this transaction is not in the middle of migrating.
CREATE OR REPLACE FUNCTION @name@.migrated_by_others(roots oid[]) RETURNS oid[] LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN ARRAY(SELECT member FROM @name@.followed WHERE member = ANY (roots)
    AND (SELECT bool_or(status = 'committed') OR bool_or(status = 'in progress') IS NOT TRUE AND EXISTS (SELECT FROM @name@.trigger_failures)
      FROM @name@.deviations(member, premises), @name@.transaction_status(made) status));
END $$;

-- Replaces the baseline of a table, whose row the caller has locked, and returns the subjects that deviated. A
-- deviation that another transaction committed after the caller's own check is recorded as an unannounced migration.
-- So is one of this transaction's, unless the caller `announces` it.
CREATE OR REPLACE FUNCTION @name@.update_baseline(joined oid, announces bool) RETURNS text[] LANGUAGE plpgsql AS $$
DECLARE
  earlier text[] := (SELECT premises FROM @name@.followed WHERE member = joined);
  subjects text[];
BEGIN
  -- This is one statement, so that the new baseline is of the very snapshot that was compared.
  WITH news AS (
      SELECT subject, made FROM @name@.followed, @name@.deviations(member, premises) WHERE member = joined
    ), evidence AS (
      INSERT INTO @name@.lapses (misled) SELECT secret FROM @name@.settings WHERE CASE
        WHEN EXISTS (SELECT FROM news WHERE NOT announces OR @name@.transaction_status(made) = 'committed')
        THEN NOT @name@.excuse(joined) END
    )
  UPDATE @name@.followed SET premises = @name@.current_baseline(member) WHERE member = joined AND premises IS NOT NULL
    RETURNING ARRAY(SELECT subject FROM news) INTO subjects;
  PERFORM @name@.doubt_adopted_names(joined, earlier);
  PERFORM @name@.release_unused(joined, earlier);
  RETURN subjects;
END $$;

-- The members whose storage has been replaced since it was remembered.
CREATE OR REPLACE FUNCTION @name@.replaced_storage(OUT root oid, OUT member oid, OUT columns text[]) RETURNS SETOF record
LANGUAGE sql STABLE AS $$
  SELECT root, member, columns FROM @name@.followed JOIN pg_class c ON c.oid = member
    WHERE storage NOT IN (relfilenode, reltoastrelid)
$$;

-- A command checks for unannounced migrations before it has its lock, so this checks again for a rewrite that it
-- waited behind. The setting `excused` lists the rewrites that the command has already accounted for.
CREATE OR REPLACE FUNCTION @name@.record_unannounced_rewrite(joined oid) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO @name@.lapses (misled) SELECT secret FROM @name@.settings WHERE CASE
    WHEN EXISTS (SELECT FROM @name@.replaced_storage() WHERE root = joined AND columns <> (SELECT now.columns FROM @name@.rewrite_signs() now WHERE relation = member)
      AND member::text <> ALL (string_to_array(current_setting('@name@.excused', true), ' ')))
    THEN NOT @name@.excuse_rewrite(joined) END;
END $$;

-- The same for a table that was dropped from the publication meanwhile, which leaves no row to say by whom. The caller's
-- own command has not changed the publication.
CREATE OR REPLACE FUNCTION @name@.record_unannounced_withdrawal(joined oid) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO @name@.lapses (misled) SELECT secret FROM @name@.settings, @name@.followed WHERE member = joined AND CASE
    WHEN premises IS NOT NULL AND EXISTS (SELECT FROM pg_class WHERE oid = joined)
      AND regexp_replace(stamp, ' [^ ]*$', '') <> @name@.publication_version(joined)
    THEN NOT @name@.excuse(joined) END;
END $$;

-- At REPEATABLE READ or above, the snapshot hides the joins and migrations that have committed since it was taken. So
-- the command lists the tables that it sees as they now are, and the decoder makes all others leave.
CREATE OR REPLACE FUNCTION @name@.depart_tables_hidden_by_snapshot() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF current_setting('transaction_isolation') LIKE 'read %' THEN RETURN; END IF;
  PERFORM @name@.record_departure(NULL, ARRAY(SELECT root FROM @name@.followed WHERE member = root AND NOT @name@.is_replaced(xmax)));
END $$;
