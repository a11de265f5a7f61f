-- Fails the script that it begins, if that would change or drop something that the engine did not make.
SET LOCAL search_path = pg_catalog, pg_temp;
SET LOCAL standard_conforming_strings = on;
DO $$
DECLARE
  listed text := (SELECT string_agg(pg_describe_object(classid, objid, 0), ', ' ORDER BY objid) FROM (
@others_objects@) others);
BEGIN
  IF listed IS NOT NULL THEN
    RAISE USING ERRCODE = 'SV002', MESSAGE = format('the engine would have to change or drop what it did not make: %s. '
      'Fix: move or rename that, or give the engine another --name', listed);
  END IF;
END $$;
