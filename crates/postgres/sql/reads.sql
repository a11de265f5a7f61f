-- Reading a table's rows without lending the engine's rights to the table's owner.
--
-- Planning a query evaluates functions that the owner chose: those in index expressions and predicates, extended
-- statistics and check constraints. Casts and domains add more. So each table has a *reader*, a role that cannot log
-- in and may only SELECT from that table. The query runs inside a SECURITY DEFINER function that the reader owns,
-- where Postgres refuses RESET ROLE and SET SESSION AUTHORIZATION.
--
-- Such code could still leave something in the session that runs later with the engine's rights, such as a deferred
-- trigger or a held cursor. So a read fails if it has written anything, and it ends by discarding the session's state.
--
-- A read must get past the table's policies. BYPASSRLS applies to every table, and every role has the rights of PUBLIC,
-- so a reader has it only if the table's authors do. Otherwise the read runs as the owner, or goes through `lend_rows`.
--
-- Whoever installed this may lack the rights to prepare a reader. The read then has the engine's rights if the table's authors
-- have those already. Failing that it runs as the owner, and failing that the table is refused.

-- Returns the next rows of a query, which the first call opens. A function's result is collected before it is
-- sent, so returning all rows at once would fill the source's disk. `settings` are those that RESET ALL would lose.
--
-- Planning locks the partitions. OPEN takes its snapshot after that, unlike DECLARE. A snapshot from before would get the
-- wrong rows from a partition that had been rewritten, or loaded with COPY FREEZE, in between.
--
-- The plan may then lack a partition that the snapshot sees. Its rows come from the log, since `check_partitions` has held the
-- stream back at the first. But rows that merely move there from a default partition are no net change. That takes the
-- default's lock, so the query is planned again once it has those of the `partitioned` table. That is NULL for a plain one.
--
-- If an index's function needs a search path, a query that calls nothing is planned under the one that `begin_read` has left.
-- Postgres then keeps the index's expression for the real query, whose own names must mean what they do in pg_catalog.
CREATE OR REPLACE FUNCTION @name@.read_part(query text, settings json, partitioned oid DEFAULT NULL)
RETURNS SETOF record LANGUAGE plpgsql AS $$
DECLARE
  fill refcursor := 'fill';
  defaults oid[] := '{}';
  locked oid[] := '{}';
  source_and_path text[] := nullif(current_setting('@name@.source_and_path', true), '');
BEGIN
  IF query IS NOT NULL THEN
    SET LOCAL cursor_tuple_fraction = 1;
    IF source_and_path[2] IS NOT NULL THEN
      BEGIN
        EXECUTE 'EXPLAIN ' || query;
      EXCEPTION WHEN syntax_error_or_access_rule_violation THEN
        EXECUTE format('SELECT set_config(%L, %L, true); EXPLAIN SELECT FROM %s; SET LOCAL search_path = pg_catalog, pg_temp',
          'search_path', source_and_path[2], source_and_path[1]::regclass);
      END;
    END IF;
    LOOP
      IF partitioned IS NOT NULL THEN
        defaults := ARRAY(SELECT partdefid FROM pg_partitioned_table WHERE partdefid <> 0 AND pg_partition_root(partrelid) = partitioned ORDER BY 1);
      END IF;
      OPEN fill NO SCROLL FOR EXECUTE query;
      EXIT WHEN defaults = locked;
      CLOSE fill;
      locked := defaults;
    END LOOP;
  END IF;
  RETURN QUERY EXECUTE 'FETCH 1000 FROM fill';
  RESET ALL;
  PERFORM set_config(key, value, false) FROM json_each_text(settings);
END $$;

-- Runs DDL on this session's temporary objects. An event trigger that audits or forbids migrations must not stop a read, so the
-- application's are kept out too, if the installer may do that and they are not ENABLE ALWAYS. The setting discards cached plans.
CREATE OR REPLACE FUNCTION @name@.run_on_temporary(statements text[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  usual text := current_setting('session_replication_role');
  hides bool := EXISTS (SELECT FROM pg_event_trigger WHERE evtenabled = 'O' AND evtevent <> 'login')
    AND has_parameter_privilege('session_replication_role', 'SET');
BEGIN
  IF hides THEN SET LOCAL session_replication_role = replica; END IF;
  PERFORM @name@.run_without_triggers(statements);
  IF hides THEN PERFORM set_config('session_replication_role', usual, true); END IF;
END $$;

-- Raises an error unless the engine's own role may still read the table.
CREATE OR REPLACE FUNCTION @name@.check_readable(root oid) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  problem text := @name@.why_unreadable(root);
BEGIN
  IF problem IS NOT NULL THEN RAISE USING ERRCODE = 'SV002', MESSAGE = problem; END IF;
END $$;

-- The roles that choose the code which a read of the table runs: the owners of its members and of its types.
CREATE OR REPLACE FUNCTION @name@.authors(root oid) RETURNS oid[] LANGUAGE plpgsql STABLE AS $$
DECLARE
  members oid[] := @name@.members(root);
  types oid[] := @name@.custom_types(root);
BEGIN
  RETURN ARRAY(SELECT relowner FROM pg_class WHERE oid = ANY (members) UNION SELECT typowner FROM pg_type WHERE oid = ANY (types));
END $$;

-- Whether the table's `authors` all get past every policy themselves.
CREATE OR REPLACE FUNCTION @name@.authors_bypass_policies(root oid) RETURNS bool LANGUAGE plpgsql STABLE AS $$
DECLARE
  authors oid[] := @name@.authors(root);
BEGIN
  RETURN NOT EXISTS (SELECT FROM pg_roles WHERE oid = ANY (authors) AND NOT rolsuper AND NOT rolbypassrls);
END $$;

-- Whether the table's `authors` can all become the role that this session logged in as, as their code could by RESET ROLE.
CREATE OR REPLACE FUNCTION @name@.authors_have_our_rights(root oid) RETURNS bool LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN NOT EXISTS (SELECT FROM unnest(@name@.authors(root)) author
    WHERE NOT pg_has_role(author, session_user, CASE WHEN current_setting('server_version_num')::int >= 160000 THEN 'SET' ELSE 'MEMBER' END));
END $$;

-- Passes on a query that will run with the engine's rights. If an owner has changed since `open_reader`, the engine calls that again.
CREATE OR REPLACE FUNCTION @name@.without_isolation(root oid, statement text) RETURNS text LANGUAGE plpgsql STRICT AS $$
BEGIN
  -- A migration that the read would wait for must end before the test.
  EXECUTE format('LOCK ONLY %s IN ACCESS SHARE MODE', root::regclass);
  IF NOT @name@.authors_have_our_rights(root) THEN
    RAISE insufficient_privilege USING MESSAGE = format('%s can no longer be read with the rights of the engine', root::regclass);
  END IF;
  RETURN statement;
END $$;

-- Whether the table has policies, which its reader may not be given BYPASSRLS for.
CREATE OR REPLACE FUNCTION @name@.needs_narrow_bypass(root oid) RETURNS bool LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (SELECT FROM pg_class WHERE oid = root AND relrowsecurity) AND NOT @name@.authors_bypass_policies(root);
END $$;

-- Whether the table's `authors` gain nothing if its reads run as this role, which is its reader or its owner.
CREATE OR REPLACE FUNCTION @name@.is_harmless_reader(root oid, reader oid) RETURNS bool LANGUAGE plpgsql STABLE AS $$
DECLARE
  role pg_roles := (SELECT r FROM pg_roles r WHERE oid = reader);
BEGIN
  IF NOT starts_with(role.rolname, 'sharedview_reader_') THEN
    RETURN NOT role.rolsuper AND NOT role.rolbypassrls AND EXISTS (SELECT FROM pg_class WHERE oid = root AND relowner = reader)
      AND NOT EXISTS (SELECT FROM unnest(@name@.authors(root)) author WHERE NOT pg_has_role(author, reader, 'USAGE'));
  END IF;
  RETURN CASE WHEN role.rolbypassrls THEN @name@.authors_bypass_policies(root) ELSE true END;
END $$;

-- Returns the role that the session works as, and raises an error unless that may read every row of the table. In a
-- SECURITY DEFINER function, `current_user` is the installer.
CREATE OR REPLACE FUNCTION @name@.entitled_caller(root oid) RETURNS name LANGUAGE plpgsql STABLE AS $$
DECLARE
  caller_name name := coalesce(nullif(current_setting('role'), 'none'), session_user);
BEGIN
  IF NOT EXISTS (SELECT FROM pg_class c, pg_roles caller WHERE c.oid = root AND rolname = caller_name
      AND has_table_privilege(caller.oid, root, 'SELECT') AND (NOT relrowsecurity OR rolsuper OR rolbypassrls
        OR pg_has_role(caller.oid, relowner, 'USAGE') AND NOT relforcerowsecurity)) THEN
    RAISE insufficient_privilege USING MESSAGE = format('%I may not read all of %s', caller_name, root::regclass);
  END IF;
  RETURN caller_name;
END $$;

-- Makes a view of the table's rows. Postgres applies the policies to a view's owner, who is the installer, and runs
-- functions as whoever reads it. A view keeps its table from being dropped or altered, so `end_read` drops this one,
-- and no other transaction ever sees it. Its one column is the whole row, which makes the fewest catalog rows.
--
-- A foreign table would be read with the installer's user mapping, and the owner can attach one at any moment. So the view
-- leaves out a plain table's children, and a partitioned table must have a valid primary key, which rules out foreign partitions.
CREATE OR REPLACE FUNCTION @name@.lend_rows(root oid) RETURNS void LANGUAGE plpgsql SECURITY DEFINER
SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  is_partitioned bool := EXISTS (SELECT FROM pg_class WHERE oid = root AND relkind = 'p');
BEGIN
  PERFORM @name@.entitled_caller(root);
  PERFORM @name@.run_on_temporary(ARRAY[
    format('CREATE TEMP VIEW @name@_lent AS SELECT t.*::%1$s AS whole FROM %2$s %1$s t', root::regclass,
      CASE WHEN NOT is_partitioned THEN 'ONLY' END),
    'GRANT SELECT ON pg_temp.@name@_lent TO PUBLIC']);
  -- The name may have passed to another table meanwhile.
  IF NOT EXISTS (SELECT FROM pg_attribute, pg_class c WHERE attrelid = to_regclass('pg_temp.@name@_lent') AND c.oid = root AND atttypid = reltype)
    OR NOT EXISTS (SELECT FROM pg_rewrite r JOIN pg_depend ON classid = 'pg_rewrite'::regclass AND objid = r.oid
      WHERE ev_class = to_regclass('pg_temp.@name@_lent') AND refclassid = 'pg_class'::regclass AND refobjid = root) THEN
    RAISE undefined_table;
  END IF;
  -- The view has locked the table, so the key cannot be dropped any more.
  IF is_partitioned AND NOT EXISTS (SELECT FROM pg_index WHERE indrelid = root AND indisprimary AND indisvalid) THEN
    RAISE USING ERRCODE = 'SV002', MESSAGE = format(
      '%s has no valid primary key. Fix: add one, and attach to it an index of each partition', root::regclass);
  END IF;
  -- For `has_others_writes`. The row is never committed.
  INSERT INTO @name@.harmless_writers VALUES (pg_current_xact_id());
END $$;

CREATE OR REPLACE FUNCTION @name@.take_back_rows() RETURNS void LANGUAGE plpgsql SECURITY DEFINER
SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  DELETE FROM @name@.harmless_writers WHERE id = (SELECT pg_current_xact_id());
  PERFORM @name@.run_on_temporary(ARRAY['DROP VIEW pg_temp.@name@_lent']);
END $$;

-- Whether the transaction has written anything but what `lend_rows` and this function did. Postgres numbers the commands
-- that write, so another's write leaves a gap between two versions of our row.
CREATE OR REPLACE FUNCTION @name@.has_others_writes() RETURNS bool LANGUAGE plpgsql AS $$
DECLARE
  own xid8 := pg_current_xact_id_if_assigned();
  previous int8;
  latest int8;
BEGIN
  IF own IS NULL THEN RETURN false; END IF;
  SELECT cmin::text INTO previous FROM @name@.harmless_writers WHERE id = own;
  UPDATE @name@.harmless_writers SET joined = NULL WHERE id = own RETURNING cmin::text INTO latest;
  RETURN (latest = previous + 1) IS NOT TRUE;
END $$;

-- The search path for the SQL functions of the table's indexes, whose bodies planning parses, or NULL if it has none. It leaves
-- out a schema in which anybody who lacks the owner's rights may create objects, since those would run as the reader.
--
-- It is also NULL if two schemas have different functions, operators or types of a name that may be meant. The application's
-- path may have found the other, and the planner would then look in a partial index for rows that are not there.
CREATE OR REPLACE FUNCTION @name@.path_for_indexes(root oid) RETURNS text LANGUAGE plpgsql STABLE AS $$
DECLARE
  members oid[] := @name@.members(root);
  names name[];
BEGIN
  IF NOT EXISTS (SELECT FROM pg_index WHERE indrelid = ANY (members) AND CASE WHEN indexprs IS NOT NULL OR indpred IS NOT NULL THEN
      EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = indexrelid AND refclassid = 'pg_proc'::regclass) END) THEN
    RETURN NULL;
  END IF;
  names := ARRAY(SELECT @name@.names_in_functions(root));
  IF EXISTS (SELECT FROM pg_proc JOIN pg_namespace n ON n.oid = pronamespace WHERE proname = ANY (names) AND nspname !~ '^(pg_|sharedview)'
      GROUP BY proname HAVING count(DISTINCT pronamespace) > 1 AND count(DISTINCT concat(prosrc, prosqlbody)) > 1)
    OR EXISTS (SELECT FROM pg_operator WHERE oid >= 16384 GROUP BY oprname, oprleft, oprright HAVING count(*) > 1)
    OR EXISTS (SELECT FROM pg_type WHERE typname = ANY (names) AND oid >= 16384 AND typrelid = 0
      GROUP BY typname HAVING count(*) > 1) THEN
    RETURN NULL;
  END IF;
  RETURN (SELECT string_agg(quote_ident(nspname), ', ' ORDER BY n.oid <> relnamespace) || ', pg_temp'
    FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace OR nspname = 'public'
    WHERE c.oid = root AND NOT EXISTS (SELECT FROM pg_roles r WHERE rolname <> 'pg_database_owner'
      AND has_schema_privilege(r.oid, n.oid, 'CREATE') AND NOT pg_has_role(r.oid, relowner, 'USAGE')));
END $$;

-- Checks the table before a read, and passes the read's query on.
CREATE OR REPLACE FUNCTION @name@.begin_read(root oid, table_name text, statement text) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  reader oid := (SELECT proowner FROM pg_proc WHERE oid = to_regproc('pg_temp.@name@_' || root));
  source text := format(' FROM %s t WHERE ', table_name);
  is_lent bool;
BEGIN
  PERFORM @name@.check_readable(root);
  -- Grants and owners may have changed since `isolate_reads`. On this error the engine calls that again.
  IF reader IS NOT NULL AND NOT @name@.is_harmless_reader(root, reader) THEN
    RAISE insufficient_privilege USING MESSAGE = format('the reader of %s has too many rights', root::regclass);
  END IF;
  IF to_regclass(table_name) IS DISTINCT FROM root THEN RAISE undefined_table; END IF;
  is_lent := starts_with(pg_get_userbyid(reader), 'sharedview_reader_') AND @name@.needs_narrow_bypass(root);
  PERFORM set_config('@name@.source_and_path',
    ARRAY[CASE WHEN is_lent THEN 'pg_temp.@name@_lent' ELSE table_name END, @name@.path_for_indexes(root)]::text, true);
  IF is_lent THEN
    PERFORM @name@.lend_rows(root);
    RETURN overlay(statement PLACING ' FROM (SELECT (whole).* FROM pg_temp.@name@_lent) t WHERE '
      FROM strpos(statement, source) FOR length(source));
  END IF;
  RETURN statement;
END $$;

-- Whether `read_part` has more rows. It raises an error if the transaction has written anything.
CREATE OR REPLACE FUNCTION @name@.continue_read() RETURNS bool LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF NOT EXISTS (SELECT FROM pg_cursor() WHERE name = 'fill') THEN RETURN false; END IF;
  IF @name@.has_others_writes() THEN
    RAISE read_only_sql_transaction USING MESSAGE = 'a function of the table wrote to the database during a read';
  END IF;
  RETURN true;
END $$;

-- Whether the table has a partition or a child that the engine has not been told of. It could be gone again before the
-- catalog is checked, but not before the end of a read that has seen it, since removing it waits for the read's lock.
CREATE OR REPLACE FUNCTION @name@.has_unknown_member(parent oid) RETURNS bool LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF NOT EXISTS (SELECT FROM pg_class WHERE oid = parent AND relhassubclass) THEN RETURN false; END IF;
  RETURN EXISTS (SELECT unnest(@name@.members(parent)) EXCEPT SELECT member FROM @name@.followed WHERE root = parent);
END $$;

-- Ends a read at its last row, and completes that row as `read::Receipt`. The rows' snapshot was taken before
-- the watermark is written, so it saw no later commit. A read waits for no table's lock, but the watermark may have to wait
-- while another session extends `facts`, and the rows should not be thrown away for that.
CREATE OR REPLACE FUNCTION @name@.end_read(receipt jsonb, slot text) RETURNS jsonb LANGUAGE plpgsql STRICT
SET search_path = pg_catalog, pg_temp SET lock_timeout = '500ms' AS $$
DECLARE
  is_lent bool := pg_current_xact_id_if_assigned() IS NOT NULL;
BEGIN
  IF NOT @name@.continue_read() THEN RAISE invalid_cursor_state; END IF;
  EXECUTE 'CLOSE ALL; DEALLOCATE ALL; UNLISTEN *';
  PERFORM pg_advisory_unlock_all();
  IF is_lent THEN PERFORM @name@.take_back_rows(); END IF;
  RETURN receipt || jsonb_build_object(
    'watermark', @name@.write_watermark(),
    'walsender', (SELECT active_pid::text FROM pg_get_replication_slots() WHERE slot_name = slot),
    'has_unknown_member', @name@.has_unknown_member((receipt ->> 'table')::oid),
    'is_lent', is_lent,
    'money_locale', current_setting('lc_monetary'));
END $$;

-- A reader's name comes from the table's name and not from its oid, so that the grants in a dump still find the role after
-- a restore. Roles belong to the whole server, so the name also depends on who installed this: an installer in another
-- database could not use a role that we had made. For the same reason, a reader with BYPASSRLS has a name of its own.
CREATE OR REPLACE FUNCTION @name@.reader_name(root oid, bypasses bool) RETURNS name LANGUAGE sql STABLE AS $$
  SELECT concat_ws('_', 'sharedview_reader',
      left(md5(concat_ws(' ', current_user, root::regclass, CASE WHEN bypasses THEN 'bypassing' END)), 16),
      -- From 19, Postgres refuses a line break in a role's name.
      translate(relname, chr(10) || chr(13), '  '))::name
    FROM pg_class WHERE oid = root
$$;

-- Whether the table's `authors` may all use the schema, and so gain nothing if its reader may.
CREATE OR REPLACE FUNCTION @name@.authors_may_use(root oid, namespace oid) RETURNS bool LANGUAGE sql STABLE AS $$
  SELECT bool_and(has_schema_privilege(author, namespace, 'USAGE')) FROM unnest(@name@.authors(root)) author
$$;

-- What the functions of the table's indexes, statistics, constraints and partition keys may name. Planning parses their
-- bodies as the reader. Postgres does not record what a body refers to, so each of its words counts as a name.
CREATE OR REPLACE FUNCTION @name@.names_in_functions(root oid) RETURNS SETOF name LANGUAGE plpgsql STABLE SET jit = off AS $$
DECLARE
  members oid[] := @name@.members(root);
  found_now oid[] := ARRAY(SELECT DISTINCT called.refobjid FROM pg_depend part JOIN pg_depend called USING (classid, objid)
    WHERE part.refclassid = 'pg_class'::regclass AND part.refobjid = ANY (members) AND called.refclassid = 'pg_proc'::regclass
      AND classid = ANY ('{pg_class,pg_statistic_ext,pg_constraint}'::regclass[]));
  functions oid[] := '{}';
  words name[];
BEGIN
  WHILE found_now <> '{}' LOOP
    functions := functions || found_now;
    -- A string or a comment can hold a quotation mark, so any of them may open a name, or none.
    words := ARRAY(SELECT DISTINCT word FROM pg_proc, concat_ws(' ', prosrc, array_to_string(proconfig, ' ')) body,
      LATERAL (SELECT regexp_split_to_table(body, '"')
        UNION ALL SELECT lower(bare[1]) FROM regexp_matches(body, '(?:[_$]|[^[:space:][:punct:]])+', 'g') bare) it(word)
      WHERE oid = ANY (found_now));
    RETURN QUERY SELECT unnest(words);
    found_now := ARRAY(SELECT oid FROM pg_proc WHERE proname = ANY (words) AND oid >= 16384
      UNION SELECT refobjid FROM pg_depend WHERE classid = 'pg_proc'::regclass AND objid = ANY (found_now) AND refclassid = classid
      EXCEPT SELECT unnest(functions));
  END LOOP;
END $$;

CREATE OR REPLACE FUNCTION @name@.schemas_in_functions(root oid) RETURNS SETOF oid LANGUAGE plpgsql STABLE AS $$
DECLARE
  names name[] := ARRAY(SELECT @name@.names_in_functions(root));
BEGIN
  RETURN QUERY SELECT oid FROM pg_namespace WHERE nspname = ANY (names) AND nspname !~ '^(pg_|sharedview)';
END $$;

-- The schemas in which a read of the table looks up names. A key is cast to its enum by name.
CREATE OR REPLACE FUNCTION @name@.reader_schemas(root oid) RETURNS regnamespace[] LANGUAGE sql STABLE AS $$
  SELECT ARRAY(SELECT relnamespace FROM pg_class WHERE oid = root
    UNION SELECT typnamespace FROM pg_type WHERE oid = ANY (@name@.custom_types(root)) AND typtype = 'e'
    UNION SELECT named FROM @name@.schemas_in_functions(root) named
      WHERE has_schema_privilege(named, 'USAGE WITH GRANT OPTION') AND @name@.authors_may_use(root, named))::regnamespace[]
$$;

-- The statements that would make the role the table's reader, with SELECT on this table and on no other.
CREATE OR REPLACE FUNCTION @name@.reader_preparations(root oid, reader name) RETURNS text[] LANGUAGE plpgsql STABLE AS $$
DECLARE
  role pg_roles := (SELECT r FROM pg_roles r WHERE rolname = reader);
  may_bypass bool := @name@.authors_bypass_policies(root);
BEGIN
  RETURN ARRAY(SELECT format(template, reader, root::regclass, current_database()) FROM pg_class c, pg_roles me, LATERAL (VALUES
        (1, 'CREATE ROLE %I', role.oid IS NULL),
        -- Only a superuser can give a function to a role without being a member of it. It then takes the role's rights
        -- to say who may call the function.
        (2, 'GRANT %I TO CURRENT_USER' || CASE WHEN current_setting('server_version_num')::int >= 160000 THEN ' WITH INHERIT TRUE' ELSE '' END,
          role.oid IS NULL AND NOT me.rolsuper),
        (3, 'ALTER ROLE %I BYPASSRLS', relrowsecurity AND may_bypass AND role.rolbypassrls IS NOT TRUE),
        (3, 'ALTER ROLE %I NOBYPASSRLS', role.rolbypassrls AND NOT may_bypass),
        (4, 'GRANT SELECT ON %2$s TO %1$I', has_table_privilege(role.oid, root, 'SELECT') IS NOT TRUE),
        -- Only a superuser can give a temporary function to a role that could not have made it.
        (5, 'GRANT TEMP ON DATABASE %3$I TO %1$I',
          NOT me.rolsuper AND NOT has_database_privilege(coalesce(role.rolname, 'public'), current_database(), 'TEMP'))
      ) s(step, template, needed) WHERE c.oid = root AND me.rolname = current_user AND needed ORDER BY step)
    || ARRAY(SELECT format('GRANT USAGE ON SCHEMA %s TO %I', namespace, reader) FROM unnest(@name@.reader_schemas(root)) namespace
      WHERE NOT has_schema_privilege(coalesce(role.rolname, 'public'), namespace, 'USAGE'))
    -- The authors have lost the use of one of the `schemas_in_functions`.
    || ARRAY(SELECT format('REVOKE ALL ON SCHEMA %s FROM %I', objid::regnamespace, reader) FROM pg_shdepend
      WHERE refclassid = 'pg_authid'::regclass AND refobjid = role.oid AND CASE
        WHEN classid = 'pg_namespace'::regclass AND deptype = 'a' AND dbid = (SELECT oid FROM pg_database WHERE datname = current_database())
        THEN NOT @name@.authors_may_use(root, objid) AND objid <> ALL (@name@.reader_schemas(root)::oid[]) END)
    -- Another table had this name before, or this one had the other reader.
    || ARRAY(SELECT DISTINCT format('REVOKE ALL ON %s FROM %I', objid::regclass, rolname) FROM pg_roles r JOIN pg_shdepend ON refobjid = r.oid
      WHERE rolname IN (@name@.reader_name(root, false), @name@.reader_name(root, true)) AND (objid <> root OR rolname <> reader)
        AND refclassid = 'pg_authid'::regclass AND classid = 'pg_class'::regclass
        AND dbid = (SELECT oid FROM pg_database WHERE datname = current_database()));
END $$;

-- Prepares the table's reader if need be, and returns its name.
CREATE OR REPLACE FUNCTION @name@.prepare_reader(root oid) RETURNS name LANGUAGE plpgsql AS $$
DECLARE
  reader name := @name@.reader_name(root, (SELECT relrowsecurity FROM pg_class WHERE oid = root) AND @name@.authors_bypass_policies(root));
  statement text;
BEGIN
  IF EXISTS (SELECT FROM pg_roles r WHERE rolname = reader
      AND (rolcanlogin OR rolsuper OR rolcreaterole OR rolcreatedb OR rolreplication OR EXISTS (
        SELECT FROM pg_auth_members WHERE member = r.oid OR roleid = r.oid AND pg_get_userbyid(member) <> current_user))) THEN
    RAISE USING ERRCODE = 'SV002', MESSAGE = format(
      'the role %1$I has been given rights or members. Fix: DROP OWNED BY %1$I; DROP ROLE %1$I', reader);
  END IF;
  IF @name@.reader_preparations(root, reader) <> '{}' THEN
    -- Of two commands that write one catalog row at once, one fails. So wait for migrations, and for our other sessions.
    EXECUTE format('LOCK ONLY %s IN ACCESS SHARE MODE', root::regclass);
    LOCK @name@.withdrawn IN SHARE UPDATE EXCLUSIVE MODE;
    FOREACH statement IN ARRAY @name@.reader_preparations(root, reader) LOOP
      -- The triggers must see a REVOKE, which writes the other table's columns if they have privileges.
      IF starts_with(statement, 'REVOKE') THEN EXECUTE statement; ELSE PERFORM @name@.run_without_triggers(ARRAY[statement]); END IF;
    END LOOP;
    -- A role that may not grant a right gets only a warning.
    IF @name@.reader_preparations(root, reader) <> '{}' THEN RAISE insufficient_privilege; END IF;
  END IF;
  RETURN reader;
END $$;

-- Runs statements that take a role's rights. A member that does not inherit those, as a NOINHERIT installer on Postgres 15,
-- gets them through a function that it gives to the role. No other transaction ever sees that function.
CREATE OR REPLACE FUNCTION @name@.run_as(role name, statements text[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF statements <> '{}' AND NOT pg_has_role(role, 'USAGE') THEN
    statements := ARRAY[
      format('CREATE FUNCTION pg_temp.@name@_once() RETURNS void LANGUAGE plpgsql SECURITY DEFINER AS %L',
        format('BEGIN %s; DROP FUNCTION pg_temp.@name@_once(); END', array_to_string(statements, '; '))),
      'GRANT EXECUTE ON FUNCTION pg_temp.@name@_once() TO PUBLIC',
      format('ALTER FUNCTION pg_temp.@name@_once() OWNER TO %I', role),
      'SELECT pg_temp.@name@_once()'];
  END IF;
  PERFORM @name@.run_on_temporary(statements);
END $$;

-- Makes a copy of `read_part` that runs as the reader, and that only the caller may call. The copy is temporary, so it is
-- in no dump and no other session can call it.
CREATE OR REPLACE FUNCTION @name@.copy_read_part(copy text, reader name, caller_name name) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  -- REASSIGN OWNED can give the copy to any role, and a table's owner can give its copy SECURITY INVOKER, a role or a
  -- search path. So it checks whom it runs as, and that only SECURITY DEFINER has made it so.
  PERFORM @name@.run_on_temporary(ARRAY[
    format('CREATE FUNCTION %s(query text, settings json, partitioned oid DEFAULT NULL) RETURNS SETOF record LANGUAGE plpgsql SECURITY DEFINER AS %L',
      copy, format($s$BEGIN IF pg_catalog.format('%%I %%I %%I', current_user, session_user, pg_catalog.current_setting('role'))
          OPERATOR(pg_catalog.<>) %L THEN RAISE insufficient_privilege; END IF; %s; END$s$,
        format('%I %I %I', reader, session_user, current_setting('role')), (SELECT prosrc FROM pg_proc WHERE oid = '@name@.read_part'::regproc))),
    format('ALTER FUNCTION %s OWNER TO %I', copy, reader)]);
  -- Default privileges may have given it to another table's owner, whose code runs in this session too.
  PERFORM @name@.run_as(reader, ARRAY(SELECT DISTINCT format('REVOKE ALL ON FUNCTION %s FROM %s CASCADE', copy, grantee::regrole)
      FROM pg_proc, aclexplode(proacl) WHERE oid = to_regproc(copy) AND grantee NOT IN (0, proowner))
    || format('REVOKE ALL ON FUNCTION %s FROM PUBLIC', copy) || format('GRANT EXECUTE ON FUNCTION %s TO %I', copy, caller_name));
END $$;

CREATE OR REPLACE FUNCTION @name@.drop_copy(root oid) RETURNS void LANGUAGE plpgsql SECURITY DEFINER
SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on AS $$
DECLARE
  copy text := 'pg_temp.@name@_' || root;
BEGIN
  PERFORM @name@.run_as(pg_get_userbyid(proowner), ARRAY['DROP FUNCTION ' || copy]) FROM pg_proc
    WHERE oid = to_regproc(copy) AND pg_has_role(proowner, 'MEMBER');
END $$;

-- Makes the table's copy of `read_part`, and returns its name. The result is NULL if whoever installed this may not prepare a
-- reader, and the table needs none. doctor.sql foretells the error.
CREATE OR REPLACE FUNCTION @name@.isolate_reads(root oid) RETURNS text LANGUAGE plpgsql SECURITY DEFINER
SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on SET lock_timeout = '100ms' AS $$
DECLARE
  copy text := 'pg_temp.@name@_' || root;
  -- The caller can run anything as the reader, so it must have the reader's rights already.
  caller_name name := @name@.entitled_caller(root);
  -- The table's owner gets past its policies, and past no others.
  harmless_owner name := (SELECT pg_get_userbyid(relowner) FROM pg_class WHERE oid = root AND NOT (relrowsecurity AND relforcerowsecurity)
    AND has_schema_privilege(relowner, relnamespace, 'USAGE')
    AND (has_database_privilege(relowner, current_database(), 'TEMP') OR (SELECT rolsuper FROM pg_roles WHERE rolname = current_user))
    AND pg_has_role(caller_name, relowner, 'USAGE') AND pg_has_role(relowner, 'USAGE') AND @name@.is_harmless_reader(root, relowner));
  reader name;
BEGIN
  PERFORM @name@.drop_copy(root);
  FOR attempt IN 1..2 LOOP
    BEGIN
      IF @name@.needs_narrow_bypass(root) THEN
        -- That costs less than `lend_rows`.
        reader := harmless_owner;
        IF reader IS NULL AND row_security_active(root) THEN RAISE insufficient_privilege; END IF;
      END IF;
      PERFORM @name@.copy_read_part(copy, coalesce(reader, @name@.prepare_reader(root)), caller_name);
      RETURN copy;
    EXCEPTION WHEN insufficient_privilege OR duplicate_function THEN
      IF (SELECT rolsuper FROM pg_roles WHERE rolname = current_user) THEN RAISE; END IF;
    END;
    IF @name@.authors_have_our_rights(root) THEN RETURN NULL; END IF;
    reader := harmless_owner;
    EXIT WHEN reader IS NULL;
  END LOOP;
  RAISE USING ERRCODE = 'SV002', MESSAGE = format('the engine cannot read %1$s as a role of its own, so the owner of that table or of one of '
    'its types could run code as the engine. Fix, as a superuser: ALTER ROLE %2$I CREATEROLE%3$s; GRANT SELECT ON %1$s TO %2$I WITH GRANT OPTION; '
    'GRANT USAGE ON SCHEMA %4$s TO %2$I WITH GRANT OPTION; GRANT TEMP ON DATABASE %5$I TO %2$I WITH GRANT OPTION', root::regclass, current_user,
    CASE WHEN row_security_active(root) THEN ' BYPASSRLS' END, array_to_string(@name@.reader_schemas(root), ', '), current_database());
END $$;

-- Why `isolate_reads` would refuse the table, or NULL. It finds out by trying, and leaves nothing behind.
CREATE OR REPLACE FUNCTION @name@.why_not_isolated(root oid) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
  IF @name@.authors_have_our_rights(root)
      OR EXISTS (SELECT FROM pg_namespace JOIN pg_roles r ON r.oid = nspowner WHERE nspname = '@name@' AND rolsuper) THEN
    RETURN NULL;
  END IF;
  PERFORM @name@.isolate_reads(root);
  RAISE SQLSTATE 'SV003';
EXCEPTION
  WHEN SQLSTATE 'SV003' THEN RETURN NULL;
  WHEN SQLSTATE 'SV002' THEN RETURN SQLERRM;
END $$;

-- Readies this session to read the table. Returns whether the reads are isolated, and the call that makes them.
CREATE OR REPLACE FUNCTION @name@.open_reader(root oid) RETURNS json LANGUAGE plpgsql AS $$
DECLARE
  -- A reload of the configuration can change the zone to which a session is reset.
  settings json := (SELECT json_object_agg(name, setting) FROM pg_settings
    WHERE source = 'session' AND context = 'user' AND (setting <> reset_val OR name = 'TimeZone'));
  copy text;
BEGIN
  PERFORM @name@.check_readable(root);
  copy := @name@.isolate_reads(root);
  RETURN json_build_array(copy IS NOT NULL, format('%s(%s, %L, %L)', coalesce(copy, '@name@.read_part'),
    CASE WHEN copy IS NULL THEN format('@name@.without_isolation(%L, query)', root) ELSE 'query' END, settings,
    (SELECT oid FROM pg_class WHERE oid = root AND relkind = 'p')));
END $$;

-- The places, counted from 0, of the keys that are not values of a type, or of its array type. It calls the input
-- function, which is not the owner's as a cast can be. It skips types that can contain a domain, whose checks are.
CREATE OR REPLACE FUNCTION @name@.invalid_keys(keys bytea[], type_oid oid, is_array bool) RETURNS json LANGUAGE plpgsql AS $$
DECLARE
  invalid int[] := '{}';
  place int := 0;
  key bytea;
BEGIN
  IF NOT EXISTS (SELECT FROM pg_type WHERE oid = type_oid AND (oid < 16384 OR typtype IN ('b', 'e') AND typelem = 0)) THEN
    RETURN '[]';
  END IF;
  FOREACH key IN ARRAY keys LOOP
    BEGIN
      PERFORM array_in(CASE WHEN is_array THEN literal ELSE ARRAY[literal]::text END::cstring, type_oid, -1)
        FROM convert_from(key, 'UTF8') literal;
    EXCEPTION WHEN data_exception OR syntax_error OR program_limit_exceeded THEN
      invalid := invalid || place;
    END;
    place := place + 1;
  END LOOP;
  RETURN to_json(invalid);
END $$;
