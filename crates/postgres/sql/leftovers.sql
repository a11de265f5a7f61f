-- Removing what reads.sql made for a table that has since been dropped, or given to another owner.

-- The tables for which some session has a copy of `read_part` that it cannot use any more. A role that owns one cannot be dropped.
CREATE OR REPLACE FUNCTION @name@.stale_copies() RETURNS int8[] LANGUAGE sql STABLE AS $$
  SELECT ARRAY(SELECT DISTINCT root FROM pg_proc JOIN pg_namespace n ON n.oid = pronamespace,
      CAST(substring(proname FROM '^@name@_([0-9]{1,10})$') AS int8) root
    WHERE proname >= '@name@_0' AND proname < '@name@_:' AND starts_with(nspname, 'pg_temp_') AND CASE WHEN root < 4294967296 THEN NOT EXISTS (
      SELECT FROM pg_class c WHERE c.oid = root::oid AND (relowner = proowner OR starts_with(pg_get_userbyid(proowner), 'sharedview_reader_'))) END)
$$;

-- The readers that have no table and own nothing, and that no other database knows.
CREATE OR REPLACE FUNCTION @name@.unused_readers() RETURNS oid[] LANGUAGE plpgsql STABLE AS $$
DECLARE
  here oid := (SELECT oid FROM pg_database WHERE datname = current_database());
BEGIN
  RETURN ARRAY(SELECT oid FROM pg_roles r WHERE CASE WHEN rolname !~ '^sharedview_reader_[0-9a-f]{16}_' OR rolcanlogin THEN false
    WHEN EXISTS (SELECT FROM pg_shdepend WHERE refclassid = 'pg_authid'::regclass AND refobjid = r.oid AND NOT (deptype = 'a'
      AND (classid = 'pg_namespace'::regclass AND dbid = here OR classid = 'pg_database'::regclass AND objid = here)) OFFSET 0) THEN false
    -- The reader of a table that PUBLIC may read has no grant.
    ELSE pg_has_role(oid, 'USAGE') AND rolname NOT IN (SELECT @name@.reader_name(root, bypasses)
      FROM @name@.followed JOIN pg_class c ON c.oid = root, unnest('{f,t}'::bool[]) bypasses WHERE member = root) END);
END $$;

-- Takes an unused reader's rights away at once, and drops it after `retention`, since a recent dump has a grant to it and would
-- not restore without it. The date is kept as the expiry of its password, which it does not have. Returns false while any are left.
CREATE OR REPLACE FUNCTION @name@.drop_unused_readers(retention interval) RETURNS bool LANGUAGE plpgsql SECURITY DEFINER
SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on SET lock_timeout = '10ms' AS $$
DECLARE
  unused oid[] := @name@.unused_readers();
  statements text[] := ARRAY(SELECT statement FROM pg_roles, format(CASE
        -- Its table has come back.
        WHEN oid NOT IN (SELECT unnest(unused)) THEN CASE WHEN isfinite(rolvaliduntil) THEN $s$ALTER ROLE %I VALID UNTIL 'infinity'$s$ END
        WHEN isfinite(rolvaliduntil) IS NOT TRUE THEN 'DROP OWNED BY %1$I; ALTER ROLE %1$I VALID UNTIL %2$L'
        WHEN rolvaliduntil <= now() THEN 'DROP OWNED BY %1$I; DROP ROLE %1$I' END, rolname, now() + retention) statement
    WHERE starts_with(rolname, 'sharedview_reader_') AND NOT rolcanlogin AND pg_has_role(oid, 'USAGE') AND statement IS NOT NULL
    ORDER BY random() LIMIT 200);
BEGIN
  IF statements = '{}' THEN RETURN unused = '{}'; END IF;
  -- As in `prepare_reader`, which may have given one of them a table meanwhile.
  LOCK @name@.withdrawn IN SHARE UPDATE EXCLUSIVE MODE;
  IF unused <@ @name@.unused_readers() THEN PERFORM @name@.skip_check(), @name@.run_without_triggers(statements); END IF;
  RETURN false;
END $$;
