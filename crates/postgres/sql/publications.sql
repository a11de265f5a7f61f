-- Whether a table's changes reach the stream, and what publishing them would do to the application. These functions ask for
-- the server's version when they run, since `pg_upgrade` and a dump take them to another.

-- The publications that would make the table's writes fail under REPLICA IDENTITY FULL: by a column list, or
-- from Postgres 18 by not publishing a generated column. doctor.sql asks the same question.
CREATE OR REPLACE FUNCTION @name@.partial_publications(root oid) RETURNS name[] LANGUAGE plpgsql STABLE AS $$
DECLARE
  members oid[] := @name@.members(root);
BEGIN
  -- The monitor asks this of every table each second, and the query below can scan every publication's tables.
  IF NOT EXISTS (SELECT FROM unnest(members) member, LATERAL (
      SELECT FROM pg_publication_rel WHERE prrelid = member AND prattrs IS NOT NULL LIMIT 1) listed)
    AND NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = root AND attgenerated <> '') THEN
    RETURN '{}';
  END IF;
  RETURN ARRAY(SELECT pubname FROM pg_publication p WHERE (pubupdate OR pubdelete) AND (
    EXISTS (SELECT FROM pg_publication_rel WHERE prpubid = p.oid AND prrelid = ANY (members) AND prattrs IS NOT NULL)
    OR EXISTS (SELECT FROM pg_attribute
        WHERE attrelid = root AND attgenerated <> '' AND attgenerated::text <> to_jsonb(p) ->> 'pubgencols')
      -- See `is_excepted`.
      AND (puballtables <> EXISTS (SELECT FROM pg_publication_rel WHERE prpubid = p.oid AND prrelid = ANY (members))
        OR EXISTS (SELECT FROM pg_publication_namespace JOIN pg_class c ON relnamespace = pnnspid
          WHERE pnpubid = p.oid AND c.oid = ANY (members)))
  ) ORDER BY pubname);
END $$;

-- From Postgres 19 a publication can be FOR ALL TABLES EXCEPT some. Those are the only tables that such a one lists.
CREATE OR REPLACE FUNCTION @name@.is_excepted(root oid) RETURNS bool LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (SELECT FROM pg_publication p JOIN pg_publication_rel ON prpubid = p.oid AND prrelid = root
    WHERE pubname = '@name@' AND puballtables);
END $$;

-- Postgres's own answer, for the last step of a join, since it locks the table. Before 19, to ask for one table would lock
-- every table of the publication. There a table that can be published is, if it has no `publication_preparations`.
CREATE OR REPLACE FUNCTION @name@.is_published(root oid) RETURNS bool LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF current_setting('server_version_num')::int < 190000 THEN RETURN pg_relation_is_publishable(root); END IF;
  RETURN EXISTS (SELECT FROM pg_get_publication_tables(ARRAY['@name@'], root) WHERE relid = root AND qual IS NULL);
END $$;

-- Those of the relations whose rows an extension keeps in other tables, or on other servers. They look like ordinary tables,
-- so only the extension's own catalog tells. That is read only if superusers own it, since reading can run the owner's code.
CREATE OR REPLACE FUNCTION @name@.tables_kept_elsewhere(relations oid[]) RETURNS TABLE (relation oid, reason text)
LANGUAGE plpgsql STABLE AS $$
DECLARE
  known record;
BEGIN
  FOR known IN SELECT c.oid::regclass AS catalog, e.*, has_schema_privilege(n.oid, 'USAGE') AND has_table_privilege(c.oid, 'SELECT') AS is_readable
    FROM (VALUES
        ('Citus', 'pg_catalog'::name, 'pg_dist_partition'::name, 'logicalrelid::oid = c.oid'),
        ('TimescaleDB', '_timescaledb_catalog', 'hypertable', 'schema_name = nspname AND table_name = relname')
      ) e(keeper, schema_name, table_name, condition)
      JOIN pg_class c ON relname = table_name JOIN pg_namespace n ON n.oid = relnamespace AND nspname = schema_name
    WHERE NOT EXISTS (SELECT FROM pg_roles WHERE oid IN (relowner, nspowner) AND NOT rolsuper)
  LOOP
    IF known.is_readable THEN
      RETURN QUERY EXECUTE format('SELECT c.oid, $2 FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
          WHERE c.oid = ANY ($1) AND EXISTS (SELECT FROM %s WHERE %s)', known.catalog, known.condition)
        USING relations, format('%s keeps its rows elsewhere. Sync an ordinary table instead', known.keeper);
    ELSE
      RETURN QUERY SELECT unnest(relations), format('%s may keep its rows elsewhere. Fix: let the engine read %s', known.keeper, known.catalog);
    END IF;
  END LOOP;
END $$;

-- Before Postgres 19, a walsender crashes the server at a write to a partition that is being detached concurrently, if it reads
-- a publication FOR ALL TABLES that publishes through roots. Ours counts even if it does not, since partitions would need that.
CREATE OR REPLACE FUNCTION @name@.crashing_publication() RETURNS name LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF current_setting('server_version_num')::int >= 190000 THEN RETURN NULL; END IF;
  RETURN (SELECT min(pubname::text) FROM pg_publication WHERE puballtables AND (pubviaroot OR pubname = '@name@'));
END $$;

-- Whether our own walsender could crash in that way, at any partitioned table, followed or not.
CREATE OR REPLACE FUNCTION @name@.may_crash_postgres() RETURNS bool LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN current_setting('server_version_num')::int < 190000
    AND EXISTS (SELECT FROM pg_publication WHERE pubname = '@name@' AND puballtables AND pubviaroot)
    AND EXISTS (SELECT FROM pg_partitioned_table);
END $$;

-- The statement that gives our publication the options that it needs, or NULL if it has them and `is_forced` is not set.
-- Without `publish_generated_columns`, Postgres 18 fails updates to a table that has a generated column.
CREATE OR REPLACE FUNCTION @name@.publication_repair(is_forced bool) RETURNS text LANGUAGE plpgsql STABLE AS $$
DECLARE
  version int := current_setting('server_version_num');
BEGIN
  RETURN (SELECT format($s$ALTER PUBLICATION @name@ SET (publish = 'insert, update, delete, truncate', publish_via_partition_root = %s%s)$s$,
      needs_roots::text, CASE WHEN version >= 180000 THEN ', publish_generated_columns = stored' END)
    FROM pg_publication p, LATERAL (SELECT NOT puballtables OR version >= 190000) it(needs_roots)
    WHERE pubname = '@name@' AND (is_forced OR NOT (pubinsert AND pubupdate AND pubdelete AND pubtruncate
      AND (pubviaroot OR NOT needs_roots) AND coalesce(to_jsonb(p) ->> 'pubgencols', 's') = 's')));
END $$;

-- The statements that would make the publication carry every change to the table.
CREATE OR REPLACE FUNCTION @name@.publication_preparations(root oid) RETURNS text[] LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN array_remove(ARRAY[@name@.publication_repair(false)], NULL) || ARRAY(SELECT format(statement, root::regclass) FROM pg_publication p
    LEFT JOIN pg_publication_rel r ON r.prpubid = p.oid AND r.prrelid = root,
    LATERAL (SELECT prqual IS NOT NULL OR prattrs IS NOT NULL AS filtered) f, LATERAL (VALUES
      (1, 'ALTER PUBLICATION @name@ DROP TABLE %s', filtered),
      (2, 'ALTER PUBLICATION @name@ ADD TABLE %s', filtered OR r.oid IS NULL AND NOT puballtables)
    ) s(step, statement, needed) WHERE pubname = '@name@' AND needed ORDER BY step);
END $$;

-- The engine calls this when it connects. After an upgrade of Postgres the application's writes can fail until then, under
-- our publication or another.
CREATE OR REPLACE FUNCTION @name@.repair_publication() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  statement text := @name@.publication_repair(@name@.may_crash_postgres());
BEGIN
  IF statement IS NULL THEN RETURN; END IF;
  BEGIN
    PERFORM @name@.repair_publication_as_installer();
  EXCEPTION WHEN insufficient_privilege THEN
    EXECUTE statement;
  END;
  PERFORM @name@.keep_all_writable(NULL);
EXCEPTION WHEN insufficient_privilege THEN
  RAISE USING ERRCODE = 'SV002', MESSAGE = format('the publication @name@ has the wrong options. Fix, as its owner: %s', statement);
END $$;

CREATE OR REPLACE FUNCTION @name@.repair_publication_as_installer() RETURNS void LANGUAGE plpgsql SECURITY DEFINER
SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on AS $$
BEGIN
  EXECUTE coalesce(@name@.publication_repair(@name@.may_crash_postgres()), 'SELECT');
END $$;
