-- Under REPLICA IDENTITY FULL, Postgres refuses every update and delete of a table if any publication of it leaves
-- out a column. A subscription that finds the table's rows by an identity index stops too. The engine chose that identity,
-- so it gives the table up before those writes can fail.
-- A table that it no longer publishes gets back the identity that it had.

CREATE OR REPLACE FUNCTION @name@.former_identities(relations oid[])
RETURNS TABLE (relation oid, former "char", former_index oid, restoring text, forgetting text, is_ours bool, is_needed_by_others bool)
LANGUAGE sql STABLE SET jit = off AS $$
@former_identities@$$;

-- The statement that records the relation's present identity for `former_identities`.
CREATE OR REPLACE FUNCTION @name@.identity_record(relation oid) RETURNS text LANGUAGE sql STABLE AS $$
  SELECT format('CREATE OR REPLACE TRIGGER sharedview_replica_identity AFTER TRUNCATE ON %s WHEN (false) '
      'EXECUTE FUNCTION pg_catalog.suppress_redundant_updates_trigger(%s)', relation::regclass,
    CASE relreplident WHEN 'd' THEN quote_literal('DEFAULT') ELSE coalesce((SELECT format('%L, %L, %I', 'USING INDEX', indexrelid, i.relname)
      FROM pg_index JOIN pg_class i ON i.oid = indexrelid WHERE indrelid = relation AND indisreplident), quote_literal('NOTHING')) END)
  FROM pg_class WHERE oid = relation
$$;

-- The members whose updates `partial_publications` would make fail: those under a column list, unless a column is generated.
CREATE OR REPLACE FUNCTION @name@.partly_published(root oid) RETURNS oid[] LANGUAGE plpgsql STABLE AS $$
DECLARE
  members oid[] := @name@.members(root);
BEGIN
  IF EXISTS (SELECT FROM pg_attribute WHERE attrelid = ANY (members) AND attgenerated <> '') THEN RETURN members; END IF;
  RETURN ARRAY(SELECT unnest(@name@.members(prrelid)) FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid
    WHERE prrelid = ANY (members) AND prattrs IS NOT NULL AND (pubupdate OR pubdelete));
END $$;

-- The tables and partitions whose rows a subscription finds by an identity index, which they have or had before we replaced it.
-- Under FULL its worker falls back on the primary key, and fails if the publisher does not send that key's columns.
-- With NULL it looks at every table. doctor.sql asks the same question.
CREATE OR REPLACE FUNCTION @name@.subscribed_by_index(root oid) RETURNS oid[] LANGUAGE plpgsql STABLE AS $$
DECLARE
  fed oid[];
BEGIN
  IF NOT EXISTS (SELECT FROM pg_subscription_rel) THEN RETURN '{}'; END IF;
  fed := ARRAY(SELECT unnest(@name@.members(srrelid)) FROM pg_subscription_rel
    WHERE root IS NULL OR srrelid IN (SELECT unnest(@name@.members(root))));
  RETURN ARRAY(SELECT relation FROM @name@.former_identities(fed) JOIN pg_class c ON c.oid = relation JOIN pg_index i ON indrelid = relation
    WHERE relkind = 'r' AND CASE relreplident WHEN 'i' THEN indisreplident WHEN 'f' THEN indexrelid = former_index AND forgetting IS NOT NULL END
      AND NOT EXISTS (SELECT FROM pg_index p WHERE p.indrelid = relation AND p.indisprimary AND p.indimmediate
        AND p.indkey[:p.indnkeyatts - 1] <@ i.indkey[:i.indnkeyatts - 1]));
END $$;

-- Whether some writes to the table would fail under REPLICA IDENTITY FULL.
CREATE OR REPLACE FUNCTION @name@.needs_own_identity(root oid) RETURNS bool LANGUAGE sql STABLE AS $$
  SELECT @name@.partial_publications(root) <> '{}' OR @name@.subscribed_by_index(root) <> '{}'
$$;

-- Those of all the relations that are `subscribed_by_index` which have yet to get that index back.
CREATE OR REPLACE FUNCTION @name@.stopping_subscriptions() RETURNS oid[] LANGUAGE sql STABLE AS $$
  SELECT array_agg(c.oid) FROM unnest(@name@.subscribed_by_index(NULL)) fed JOIN pg_class c ON c.oid = fed WHERE relreplident = 'f'
$$;

-- The relations whose updates fail for a generated column. A dump from before Postgres 18 leaves them so on a later server,
-- and no engine connects to that while a subscription fills it.
CREATE OR REPLACE FUNCTION @name@.stopped_by_generated_columns() RETURNS oid[] LANGUAGE sql STABLE AS $$
  SELECT array_agg(c.oid) FROM pg_class c WHERE CASE
    WHEN relreplident = 'f' AND EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attgenerated <> '')
    THEN @name@.partial_publications(coalesce(pg_partition_root(c.oid)::oid, c.oid)) <> '{}' END
$$;

-- The members that must get their former identity back, if leaving our own publication is not enough.
CREATE OR REPLACE FUNCTION @name@.members_needing_own_identity(root oid) RETURNS oid[] LANGUAGE sql STABLE AS $$
  -- A trigger keeps its locks, so for a command on some partitions it takes none on the others, or on their table.
  -- That table stays in our publication, where the partitions' primary keys must serve as their identity.
  SELECT CASE WHEN @name@.event_trigger_versions() IS NOT NULL
      AND EXISTS (SELECT FROM pg_constraint WHERE conrelid = root AND contype = 'p' AND NOT condeferrable)
    THEN @name@.partly_published(root) || @name@.subscribed_by_index(root) ELSE @name@.members(root) END
$$;

-- Why the running command on somebody else's publication must fail, with the remedy, or NULL. Such a command holds only a weak
-- lock, and a trigger cannot change an identity safely after it. `ALTER TABLE`'s lock would last until the commit, and could close a
-- cycle with the application. Under a weaker one, an update that spans the commit is logged without its old key.
CREATE OR REPLACE FUNCTION @name@.objection_to_publication() RETURNS text[] LANGUAGE plpgsql AS $$
DECLARE
  written name[] := ARRAY(SELECT DISTINCT pubname FROM pg_publication p JOIN (SELECT oid, xmin FROM pg_publication
      UNION ALL SELECT prpubid, xmin FROM pg_publication_rel UNION ALL SELECT pnpubid, xmin FROM pg_publication_namespace) part(oid, made) USING (oid)
    WHERE pubname <> '@name@' AND CASE WHEN age(made) <= 0 THEN @name@.transaction_status(made) = 'in progress' END);
BEGIN
  IF written = '{}' THEN RETURN NULL; END IF;
  RETURN (SELECT ARRAY[string_agg(DISTINCT root::regclass::text, ', '), string_agg(restoring || ';', ' ' ORDER BY root, relation <> root, relation)]
    FROM (SELECT root FROM unnest(@name@.prepared_tables(NULL)) root WHERE @name@.partial_publications(root) && written OFFSET 0) unfit,
      @name@.former_identities(@name@.members_needing_own_identity(root))
    WHERE restoring IS NOT NULL HAVING count(*) > 0);
END $$;

-- Makes a table leave if it `needs_own_identity`.
-- If leaving our own publication is not enough, it gets its former identity. `is_monitor` means that the transaction is the
-- engine's own, to which the rule of locks.sql applies.
CREATE OR REPLACE FUNCTION @name@.keep_writable(root oid, is_monitor bool) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  members oid[];
  due record;
  usual text := current_setting('deadlock_timeout');
  may_hurry bool := has_parameter_privilege('deadlock_timeout', 'SET');
BEGIN
  IF NOT @name@.needs_own_identity(root) THEN RETURN; END IF;
  members := @name@.members_needing_own_identity(root);
  -- Without event triggers, leaving sooner would lose the evidence of a migration that the stream has not reached.
  IF @name@.event_trigger_versions() IS NULL THEN PERFORM @name@.require_inferred(ARRAY[root]); END IF;
  IF is_monitor AND root = ANY (members) THEN PERFORM @name@.lock_without_queueing(root, 'SHARE UPDATE EXCLUSIVE'); END IF;
  IF root = ANY (members) THEN PERFORM @name@.stop_following(root); ELSE PERFORM @name@.make_leave(root); END IF;
  IF NOT @name@.needs_own_identity(root) THEN RETURN; END IF;
  FOR due IN SELECT * FROM @name@.former_identities(members) WHERE restoring IS NOT NULL ORDER BY relation <> root, relation LOOP
    IF is_monitor THEN PERFORM @name@.lock_without_queueing(due.relation, 'ACCESS EXCLUSIVE', '50ms'); END IF;
    -- Autovacuum gives way only after this long, which is by default longer than a trigger waits.
    IF may_hurry THEN SET LOCAL deadlock_timeout = '50ms'; END IF;
    PERFORM @name@.run_without_triggers(array_remove(ARRAY[due.restoring, due.forgetting], NULL));
    IF may_hurry THEN PERFORM set_config('deadlock_timeout', usual, true); END IF;
  END LOOP;
  IF NOT FOUND THEN RETURN; END IF;
  RAISE WARNING '@name@ has stopped syncing %, and has put back its replica identity', root::regclass
    USING DETAIL = 'A publication leaves out one of its columns, or a subscription finds its rows by an index, '
      'so with REPLICA IDENTITY FULL it could not be updated.';
EXCEPTION WHEN insufficient_privilege THEN
  NULL;
END $$;

-- Whether the table, or one of its partitions, has no replica identity. A deferrable primary key is not one.
CREATE OR REPLACE FUNCTION @name@.lacks_identity(root oid) RETURNS bool LANGUAGE plpgsql STABLE AS $$
DECLARE
  members oid[] := @name@.attached_members(root);
BEGIN
  RETURN EXISTS (SELECT FROM pg_class c WHERE oid = ANY (members) AND (oid = root OR relispartition) AND relkind = 'r'
    AND relreplident <> 'f' AND NOT EXISTS (SELECT FROM pg_index WHERE indrelid = c.oid AND indimmediate AND indisvalid
      AND CASE relreplident WHEN 'd' THEN indisprimary ELSE indisreplident END));
END $$;

-- Takes a table that `lacks_identity` out of our publication, where Postgres would refuse its updates and deletes. It
-- comes back at its next use. The event triggers deal with a followed table themselves, and prepare its new partitions.
-- The same goes for a table whose changes would end the stream, by a name that Postgres cannot send.
CREATE OR REPLACE FUNCTION @name@.withdraw_without_identity(root oid, is_monitor bool) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  version text;
BEGIN
  IF @name@.event_trigger_versions() IS NOT NULL AND NOT @name@.must_avoid_followed() THEN
    IF EXISTS (SELECT FROM @name@.followed WHERE member = withdraw_without_identity.root) THEN RETURN; END IF;
  END IF;
  IF NOT @name@.lacks_identity(root) AND NOT @name@.will_lack_identity(root) AND @name@.has_printable_names(root) THEN RETURN; END IF;
  IF NOT EXISTS (SELECT FROM pg_publication p JOIN pg_publication_rel ON prpubid = p.oid AND prrelid = root
    WHERE pubname = '@name@' AND NOT puballtables AND pg_has_role(pubowner, 'USAGE')) THEN RETURN; END IF;
  version := @name@.publication_version(root);
  IF NOT @name@.must_avoid_followed() THEN PERFORM @name@.require_inferred(ARRAY[root]); END IF;
  IF is_monitor THEN PERFORM @name@.lock_without_queueing(root, 'SHARE UPDATE EXCLUSIVE'); END IF;
  PERFORM @name@.stop_following(root);
  IF version = @name@.publication_version(root) THEN RAISE lock_not_available; END IF;
END $$;

-- The tables of these relations, or with NULL of all, whose writes the engine may have put at risk. Those in our publication count
-- even if they are not followed, since a table stays there after a history has ended, and an administrator may have put it there
-- in advance. So do those that still have the identity that we gave them.
CREATE OR REPLACE FUNCTION @name@.prepared_tables(relations oid[]) RETURNS oid[] LANGUAGE plpgsql STABLE AS $$
DECLARE
  roots oid[] := ARRAY(SELECT coalesce(pg_partition_root(relation)::oid, relation) FROM unnest(relations) relation);
BEGIN
  RETURN ARRAY(SELECT prrelid FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid
      WHERE pubname = '@name@' AND (relations IS NULL OR prrelid = ANY (roots))
    UNION SELECT c.oid FROM pg_publication, pg_class c
      WHERE pubname = '@name@' AND puballtables AND relreplident = 'f' AND NOT relispartition
        AND (relations IS NULL OR c.oid = ANY (roots))
    UNION SELECT coalesce(pg_partition_root(tgrelid)::oid, tgrelid) FROM pg_trigger
      WHERE relations IS NULL AND tgname = 'sharedview_replica_identity'
    UNION SELECT root FROM (SELECT DISTINCT unnest(roots)) it(root) WHERE EXISTS (SELECT FROM pg_trigger
      WHERE tgrelid = ANY (@name@.members(root)) AND tgname = 'sharedview_replica_identity')
    ORDER BY 1);
END $$;

-- Applies `keep_writable` and `withdraw_without_identity` to the `prepared_tables`. Returns false if one could not be locked.
CREATE FUNCTION @name@.keep_all_writable(relations oid[], is_monitor bool DEFAULT false) RETURNS bool LANGUAGE plpgsql AS $$
DECLARE
  published oid;
  busy text;
  busy_mode text;
  is_complete bool := true;
BEGIN
  FOREACH published IN ARRAY @name@.prepared_tables(relations) LOOP
    -- A failure releases this table's locks, so the monitor's second attempt can begin by waiting for the one that was busy.
    FOR attempt IN 1..2 LOOP
      BEGIN
        IF attempt = 2 THEN PERFORM @name@.queue_for_first_lock(busy, busy_mode); END IF;
        PERFORM @name@.keep_writable(published, is_monitor);
        PERFORM @name@.withdraw_without_identity(published, is_monitor);
        EXIT;
      EXCEPTION WHEN lock_not_available OR deadlock_detected THEN
        GET STACKED DIAGNOSTICS busy = PG_EXCEPTION_DETAIL, busy_mode = PG_EXCEPTION_HINT;
        CONTINUE WHEN is_monitor AND attempt = 1;
        -- The monitor's next round tries again.
        is_complete := false;
        EXIT;
      END;
    END LOOP;
  END LOOP;
  RETURN is_complete;
END $$;

-- `keep_all_writable` for the tables that the triggers have missed, for want of a lock or while they were off. It looks only at
-- those that have a column list, a generated column or a subscription, since the monitor can call it every second.
CREATE OR REPLACE FUNCTION @name@.keep_missed_writable() RETURNS bool LANGUAGE plpgsql SET lock_timeout = '500ms' SET jit = off AS $$
DECLARE
  missed oid[] := ARRAY(SELECT root FROM (SELECT DISTINCT coalesce(pg_partition_root(c.oid)::oid, c.oid) FROM pg_class c
      WHERE CASE WHEN relreplident <> 'f' OR NOT pg_has_role(relowner, 'USAGE') THEN false
        WHEN c.oid IN (SELECT unnest(@name@.members(prrelid)) FROM pg_publication_rel WHERE prattrs IS NOT NULL) THEN true
        WHEN c.oid IN (SELECT unnest(@name@.stopping_subscriptions())) THEN true
        WHEN current_setting('server_version_num')::int < 180000 THEN false
        ELSE EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND attgenerated <> '' OFFSET 0) END OFFSET 0) it(root)
    WHERE @name@.needs_own_identity(root));
BEGIN
  IF missed = '{}' THEN RETURN true; END IF;
  PERFORM @name@.record_unannounced_migration(ARRAY(SELECT member FROM @name@.followed WHERE member = ANY (missed)));
  RETURN @name@.keep_all_writable(missed, true);
END $$;

CREATE OR REPLACE FUNCTION @name@.keep_missed_writable_as_installer() RETURNS bool LANGUAGE sql SECURITY DEFINER
SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on AS $$
  SELECT @name@.keep_missed_writable()
$$;

-- A trigger that gives up in `exclude_joins_of_keys` has had its `keep_all_writable` undone, and will announce no table.
-- Its failure must be on record, so that a table which leaves here is put in doubt.
CREATE OR REPLACE FUNCTION @name@.keep_writable_after_failure(relations oid[], publication bool) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  published oid;
BEGIN
  IF NOT @name@.has_own_failure() THEN RETURN; END IF;
  PERFORM @name@.keep_all_writable(CASE WHEN publication THEN NULL ELSE coalesce(relations, '{}') END);
  FOR published IN SELECT prrelid FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid WHERE pubname = '@name@'
      AND prrelid IN (SELECT coalesce(pg_partition_root(relation)::oid, relation) FROM unnest(relations) relation) ORDER BY 1 LOOP
    IF @name@.lacks_identity(published) OR NOT @name@.has_printable_names(published) THEN PERFORM @name@.stop_following(published); END IF;
  END LOOP;
EXCEPTION WHEN OTHERS THEN
  -- The monitor tries again.
  NULL;
END $$;

CREATE OR REPLACE FUNCTION @name@.is_being_restored() RETURNS bool LANGUAGE sql AS $$
  SELECT EXISTS (SELECT FROM pg_stat_get_activity(NULL) JOIN pg_database db ON db.oid = datid WHERE datname = current_database()
    AND application_name = 'pg_restore' AND pg_has_role(usesysid, datdba, 'MEMBER'))
$$;

-- Puts back the identities that nobody needs any more, a few at a time, since the application queues behind each lock until the
-- commit. A table that a migration has only made leave keeps ours. Returns false if the monitor should call again.
CREATE OR REPLACE FUNCTION @name@.put_back_identities() RETURNS bool LANGUAGE plpgsql SET lock_timeout = '10ms' AS $$
DECLARE
  unused oid[] := ARRAY(SELECT tgrelid FROM pg_trigger WHERE tgname = 'sharedview_replica_identity'
    EXCEPT SELECT f.member FROM @name@.followed f JOIN @name@.followed top ON top.member = f.root
      WHERE top.premises IS NOT NULL OR top.row_versions IS NOT NULL);
  due record;
  attempts int := 0;
  has_lock bool := false;
  is_complete bool := true;
BEGIN
  IF unused = '{}' THEN RETURN true; END IF;
  -- `pg_restore --clean` empties our publication, and then fails on any trigger that has gone before it drops it.
  IF @name@.is_being_restored() THEN RETURN false; END IF;
  -- What is dear is asked once for each table, and not for each partition.
  unused := ARRAY(SELECT unnest(relations) FROM (SELECT coalesce(pg_partition_root(relation)::oid, relation), array_agg(relation)
      FROM unnest(unused) relation GROUP BY 1 OFFSET 0) tables(root, relations)
    WHERE CASE WHEN root IN (SELECT prrelid FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid
        WHERE pubname = '@name@' AND NOT puballtables) THEN false
      WHEN root IN (SELECT w.root FROM @name@.withdrawn w) THEN @name@.why_unsupported(root) IS NOT NULL ELSE true END);
  FOR due IN SELECT relation, root FROM @name@.former_identities(unused) JOIN pg_class c ON c.oid = relation,
        coalesce(pg_partition_root(relation)::oid, relation) root
      WHERE NOT is_ours AND NOT is_needed_by_others AND pg_has_role(relowner, 'USAGE') AND has_schema_privilege(relnamespace, 'USAGE')
      ORDER BY random() LOOP
    attempts := attempts + 1;
    IF attempts > 20 THEN RETURN false; END IF;
    BEGIN
      -- See locks.sql.
      IF NOT has_lock THEN PERFORM @name@.queue_for_lock(due.relation, 'ACCESS EXCLUSIVE'); END IF;
      EXECUTE format('LOCK ONLY %s NOWAIT', due.relation::regclass);
      -- This keeps a join from publishing the table meanwhile.
      EXECUTE format('LOCK ONLY %s IN SHARE UPDATE EXCLUSIVE MODE NOWAIT', due.root::regclass);
      PERFORM @name@.run_and_account(relation, array_remove(ARRAY[restoring, forgetting], NULL))
        FROM @name@.former_identities(ARRAY[due.relation]) WHERE forgetting IS NOT NULL AND NOT is_ours AND NOT is_needed_by_others;
      has_lock := true;
    EXCEPTION WHEN OTHERS THEN
      is_complete := false;
    END;
  END LOOP;
  RETURN is_complete;
END $$;

CREATE OR REPLACE FUNCTION @name@.put_back_identities_as_installer() RETURNS bool LANGUAGE sql SECURITY DEFINER
SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on AS $$
  SELECT @name@.put_back_identities()
$$;
