-- An administrator *admits* a table, so that an engine whose role owns nothing can sync it. That neither locks nor alters the
-- table. The engine prepares it at its first use, with the rights of whoever installed the schema.

-- The tables that are admitted and have yet to be published. The engine's role cannot write here, unless it owns the schema.
-- A regclass would fail the restore of a dump that leaves its table out. So the name counts in a copy, whose `written_by`
-- differs from the row's `xmin`, and the oid counts otherwise.
CREATE TABLE IF NOT EXISTS @name@.admitted (root oid NOT NULL, schema_name name NOT NULL, table_name name NOT NULL, written_by xid);
ALTER TABLE @name@.admitted REPLICA IDENTITY FULL;

CREATE OR REPLACE FUNCTION @name@.admissions(OUT place tid, OUT relation oid) RETURNS SETOF record LANGUAGE sql STABLE AS $$
  SELECT ctid, CASE WHEN written_by = xmin THEN root ELSE (SELECT c.oid FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
    WHERE nspname = schema_name AND relname = table_name) END FROM @name@.admitted
$$;

CREATE OR REPLACE FUNCTION @name@.is_admitted(relation oid) RETURNS bool LANGUAGE sql STABLE AS $$
  SELECT relation IN (SELECT a.relation FROM @name@.admissions() a UNION ALL SELECT root FROM @name@.withdrawn) IS TRUE
    OR EXISTS (SELECT FROM pg_publication p LEFT JOIN pg_publication_rel ON prpubid = p.oid AND prrelid = relation
      WHERE pubname = '@name@' AND (puballtables OR prrelid IS NOT NULL AND prqual IS NULL AND prattrs IS NULL))
$$;

CREATE OR REPLACE FUNCTION @name@.may_installer_prepare(relation oid) RETURNS bool LANGUAGE sql STABLE AS $$
  SELECT pg_has_role(nspowner, relowner, 'USAGE') FROM pg_namespace, pg_class c WHERE nspname = '@name@' AND c.oid = relation
$$;

CREATE OR REPLACE FUNCTION @name@.admit_relation(admitting regclass) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF @name@.may_installer_prepare(admitting) IS NOT TRUE THEN
    RAISE WARNING '% is not admitted, since it is not a table that the owner of the schema @name@ may alter', admitting;
    RETURN;
  END IF;
  INSERT INTO @name@.admitted SELECT admitting, nspname, relname FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
    WHERE c.oid = admitting;
  UPDATE @name@.admitted SET written_by = xmin WHERE written_by IS NULL;
END $$;

-- Admits the table whose row type the argument has, as in `admit(NULL::public.tasks)`. A name inside a string could not be
-- escaped so as to stay on one line of the doctor's script. Postgres compiles this anew for each type, so it is short.
CREATE OR REPLACE FUNCTION @name@.admit(sample anyelement) RETURNS void LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
  SELECT @name@.admit_relation(typrelid) FROM pg_type WHERE oid = pg_typeof(sample)
$$;

-- `prepare`, with the installer's rights. So a role that owns nothing can also bring a table back after any migration.
CREATE OR REPLACE FUNCTION @name@.prepare_admitted(root oid, relation oid, patience text) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on AS $$
BEGIN
  IF NOT @name@.is_admitted(root) OR coalesce(pg_partition_root(relation)::oid, relation, root) <> root THEN
    RAISE insufficient_privilege;
  END IF;
  PERFORM @name@.prepare(root, relation, patience);
  -- From now on, to drop the table from the publication takes its admission back.
  IF relation IS NULL AND @name@.publication_preparations(root) = '{}' THEN
    DELETE FROM @name@.withdrawn w WHERE w.root = prepare_admitted.root;
    DELETE FROM @name@.admitted WHERE ctid IN (SELECT place FROM @name@.admissions() a WHERE a.relation = prepare_admitted.root);
  END IF;
END $$;

-- Prepares an admitted table as above, and any other with the engine's own rights. Without those it gives the fix.
CREATE OR REPLACE FUNCTION @name@.prepare_or_refuse(root oid, relation oid, patience text) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  BEGIN
    PERFORM @name@.prepare_admitted(root, relation, patience);
  EXCEPTION WHEN insufficient_privilege THEN
    PERFORM @name@.prepare(root, relation, patience);
  END;
EXCEPTION WHEN insufficient_privilege THEN
  PERFORM @name@.refuse(format('the engine may not publish %s. Fix, as a superuser: %s', root::regclass,
    CASE WHEN @name@.may_installer_prepare(root) AND NOT @name@.is_admitted(root)
        AND NOT EXISTS (SELECT FROM pg_namespace WHERE nspname = '@name@' AND pg_has_role(nspowner, 'USAGE'))
      THEN format('SELECT @name@.admit(NULL::%s)', root::regclass)
      ELSE array_to_string($s$SET lock_timeout = '500ms'$s$::text || @name@.preparations(root), '; ') END));
END $$;

-- The doctor offers a table to the engine only once, since an administrator who has left it out may have meant to. So a comment
-- records the highest oid so far, for doctor.sql. It has its own table's oid too, which differs in a copy.
CREATE OR REPLACE FUNCTION @name@.note_offered(has_offered bool DEFAULT true) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  EXECUTE format($s$COMMENT ON TABLE @name@.admitted IS 'Table %s was offered the tables up to %s'$s$, '@name@.admitted'::regclass::oid,
    (SELECT coalesce(max(oid), 0) FROM pg_class WHERE has_offered));
END $$;

-- Only the first installation leaves tables to be offered. The publication is made after it, and outlasts any later one.
DO $$ BEGIN
  PERFORM @name@.note_offered(EXISTS (SELECT FROM pg_publication WHERE pubname = '@name@')
    OR obj_description('@name@'::regnamespace, 'pg_namespace') IS NOT NULL);
END $$;
