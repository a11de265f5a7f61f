-- Returns a `policies::Stored` for each table with row-level security. It locks no table. Postgres records nothing of what a
-- function's quoted body calls, so every function counts whose name stands before a parenthesis there.
WITH RECURSIVE reading AS (
  SELECT polrelid, polpermissive, polroles::regrole[]::text AS roles, polqual::text AS tree
  FROM pg_policy WHERE polcmd IN ('r', '*') AND polqual IS NOT NULL
), direct (relation, function) AS (
  SELECT DISTINCT polrelid, id[1]::oid FROM reading, regexp_matches(tree, ':(?:op)?funcid (\d+)', 'g') id WHERE id[1]::oid >= 16384
), called (caller, function) AS (
  SELECT function, function FROM direct
  UNION SELECT caller, callee FROM called JOIN pg_proc f ON f.oid = function, LATERAL (
    SELECT id[1]::oid FROM regexp_matches(concat(f.prosqlbody, f.proargdefaults), ':(?:op)?funcid (\d+)', 'g') id
    UNION ALL SELECT g.oid FROM regexp_matches(f.prosrc, '(?:("[^"]+"|\w+)\s*\.\s*)?("[^"]+"|\w+)\s*\(', 'g') word
      JOIN pg_proc g ON g.proname = ANY (ARRAY[trim(word[2], '"'), lower(word[2])]::name[])
      JOIN pg_namespace n ON n.oid = g.pronamespace
    WHERE coalesce(nspname IN (trim(word[1], '"'), lower(word[1])), nspname !~ '^(pg_|sharedview)')
  ) it (callee) WHERE callee >= 16384
), functions AS (
  SELECT relation, array_agg(DISTINCT f.oid) AS ids, array_agg(DISTINCT concat(f.oid, ' ', f.xmin, ' ', f.cmin)) AS versions
  FROM direct JOIN called ON caller = direct.function JOIN pg_proc f ON f.oid = called.function WHERE prokind = 'f' GROUP BY relation
), policies AS (
  SELECT polrelid, array_agg(concat(polpermissive, roles, tree) ORDER BY polpermissive, roles, tree) AS stored FROM reading GROUP BY polrelid
)
SELECT coalesce(json_agg(json_build_object(
  'id', c.oid::int8, 'name', json_build_object('schema', nspname, 'name', relname), 'functions', coalesce(ids, '{}')::int8[],
  'stamp', left(encode(sha256(convert_to(concat(c.oid, relforcerowsecurity, stored, versions), getdatabaseencoding())), 'hex'), 16))), '[]')
FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
  LEFT JOIN policies ON polrelid = c.oid LEFT JOIN functions ON relation = c.oid
WHERE relrowsecurity AND relpersistence <> 't'
