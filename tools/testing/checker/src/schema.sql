-- Statements that recreate the extensions, enums, collations, tables and indexes of `public`. Nothing in the copy is unique.
SELECT statement FROM (
    SELECT 0, format('CREATE EXTENSION %I', extname) FROM pg_extension WHERE extnamespace = 'public'::regnamespace
  UNION ALL
    SELECT 1, format('CREATE TYPE %s AS ENUM (%s)', enumtypid::regtype,
                     string_agg(quote_literal(enumlabel), ', ' ORDER BY enumsortorder))
    FROM pg_enum JOIN pg_type ON pg_type.oid = enumtypid WHERE typnamespace = 'public'::regnamespace
    GROUP BY enumtypid
  UNION ALL
    SELECT 1, format('CREATE COLLATION %I (provider = icu, locale = %L, deterministic = %s)', collname,
                     coalesce(to_jsonb(c) ->> 'colllocale', to_jsonb(c) ->> 'colliculocale'), collisdeterministic::text)
    FROM pg_collation c WHERE collnamespace = 'public'::regnamespace AND collprovider = 'i'
  UNION ALL
    SELECT 1, format('CREATE COLLATION %I (provider = libc, locale = %L)', collname, collcollate)
    FROM pg_collation WHERE collnamespace = 'public'::regnamespace AND collprovider = 'c'
  UNION ALL
    SELECT 2, format('CREATE TABLE %I (%s)', relname, string_agg(
        format('%I %s', attname, format_type(atttypid, atttypmod))
            || CASE attcollation WHEN 0 THEN '' ELSE ' COLLATE ' || attcollation::regcollation END,
        ', ' ORDER BY attnum))
    FROM pg_class JOIN pg_attribute ON attrelid = pg_class.oid
    WHERE relnamespace = 'public'::regnamespace AND relkind = 'r' AND attnum > 0 AND NOT attisdropped
    GROUP BY relname
  UNION ALL
    SELECT 3, replace(indexdef, 'CREATE UNIQUE', 'CREATE') FROM pg_indexes WHERE schemaname = 'public'
) AS statements (step, statement)
ORDER BY step
