-- An upgrade runs what it finds in the schema, such as a table's triggers, and a function that it replaces keeps its
-- owner. So it refuses if a role with fewer rights owns the schema, or has a part in it. As in inventory.sql.
DO $$
DECLARE
  home pg_namespace := (SELECT n FROM pg_namespace n WHERE nspname = '@name@');
BEGIN
  IF (SELECT rolsuper OR rolname = current_user FROM pg_roles WHERE oid = home.nspowner) IS NOT TRUE THEN
    RAISE 'run this as the owner of the schema @name@';
  END IF;
  IF EXISTS (SELECT FROM pg_proc WHERE pronamespace = home.oid AND NOT pg_has_role(proowner, home.nspowner, 'USAGE'))
    OR EXISTS (SELECT FROM pg_class c WHERE relnamespace = home.oid AND (NOT pg_has_role(relowner, home.nspowner, 'USAGE')
      OR EXISTS (SELECT FROM pg_trigger JOIN pg_proc f ON f.oid = tgfoid WHERE tgrelid = c.oid AND pronamespace <> home.oid))) THEN
    RAISE 'the schema @name@ holds objects of another role. Fix: run what `sharedview doctor` prints now';
  END IF;
END $$;
