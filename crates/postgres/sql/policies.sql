-- Takes a JSON array of `sv_model::Premise`s as $1, and returns a `policies::Found` for each. It needs no privilege. It locks no
-- table unless $2 asks for the printed definitions.
WITH RECURSIVE given AS (
  SELECT place, kind, "of"::name[] AS name, "of"[3] AS types, role, owner_of, columns::name[], search_path
  FROM ROWS FROM (json_to_recordset($1::text::json)
    AS ("check" text, "of" text[], role name, owner_of text[], columns text[], search_path text))
    WITH ORDINALITY it (kind, "of", role, owner_of, columns, search_path, place)
), asked AS MATERIALIZED (
  SELECT given.*,
    ARRAY(SELECT (SELECT c.oid FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE relname = name[i] AND nspname = name[i - 1])
      FROM generate_series(2, cardinality(name), 2) i ORDER BY i) AS relations,
    (SELECT p.oid FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace
      WHERE proname = name[2] AND nspname = name[1] AND oidvectortypes(proargtypes) = types) AS function,
    -- A premise about a search has both: the session's role gives the path, and a definer's owner follows it.
    coalesce(of_session, owner) AS actor, coalesce(owner, of_session) AS searcher
  FROM given, LATERAL (SELECT (SELECT oid FROM pg_roles WHERE rolname = role), (SELECT proowner FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace
    WHERE proname = owner_of[2]::name AND nspname = owner_of[1]::name AND oidvectortypes(proargtypes) = owner_of[3])) roles (of_session, owner)
), reading AS NOT MATERIALIZED (
  SELECT oid, polrelid, polpermissive, polroles, polqual,
    -- A policy prints differently when what it refers to is renamed.
    regexp_replace(polqual::text, ':(location|stmt_location|stmt_len|list_start|list_end) -?\d+', '', 'g') || ARRAY(
      SELECT concat(pg_describe_object(refclassid, refobjid, refobjsubid), ARRAY(SELECT enumlabel FROM pg_enum WHERE enumtypid = refobjid ORDER BY oid))
      FROM pg_depend WHERE classid = 'pg_policy'::regclass AND objid = p.oid ORDER BY 1)::text AS tree
  FROM pg_policy p WHERE polcmd IN ('r', '*') AND polqual IS NOT NULL
), configured AS (
  -- A session has the settings of the role that logs in, which may be any member of the one that it then takes. Only
  -- its zone and its path count, since a member's other settings say who that member is.
  SELECT place, substr(setting, strpos(setting, '=') + 1) AS value FROM asked, pg_db_role_setting, unnest(setconfig) setting
  WHERE kind IN ('name', 'overloads', 'setting') AND lower(split_part(setting, '=', 1)) = CASE kind WHEN 'setting' THEN lower(name[1]) ELSE 'search_path' END
    AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
    AND (setrole IN (0, actor) OR (kind <> 'setting' OR name[1] = 'TimeZone')
      AND EXISTS (SELECT FROM pg_roles WHERE oid = setrole AND NOT rolsuper AND pg_has_role(oid, actor, 'MEMBER')))
), paths AS (
  SELECT place, ARRAY(SELECT CASE WHEN item[1] IN ('"$user"', '$user') THEN pg_get_userbyid(searcher)::text
      WHEN item[1] ~ '^".*"$' THEN replace(substr(item[1], 2, length(item[1]) - 2), '""', '"') ELSE lower(item[1]) END
    FROM regexp_matches(path, '"(?:[^"]|"")*"|[^\s,]+', 'g') item)::name[] AS schemas
  FROM asked, LATERAL (SELECT coalesce(search_path, '"$user", public')
    UNION SELECT value FROM configured WHERE configured.place = asked.place AND search_path IS NULL) it (path)
  WHERE kind IN ('name', 'overloads')
), typed AS NOT MATERIALIZED (
  -- A wider integer, or a text of another length, compares as before.
  SELECT attrelid, attname, atttypid, concat_ws(' ', attname,
    CASE WHEN atttypid IN (20, 21, 23) THEN 'integer' WHEN atttypid = 1043 THEN 'text' ELSE format_type(atttypid, NULL) END,
    (SELECT collname FROM pg_collation WHERE oid = attcollation)) COLLATE "C" AS described
  FROM pg_attribute WHERE attnum > 0 AND NOT attisdropped

-- Earlier releases did not record which functions a shape has written out. Postgres records nothing of what a quoted body
-- calls either, so every function counts whose name stands before a parenthesis there. Their hashes need their
-- own search, which comments and letters outside ASCII mislead, so the rights add a wider one. Each searches a body once.
), direct (place, is_wide, function) AS (
  SELECT DISTINCT place, is_wide, id[1]::oid FROM asked JOIN reading ON polrelid = ANY (relations),
    regexp_matches(polqual::text, ':(?:op)?funcid (\d+)', 'g') id, unnest(ARRAY[false, kind = 'earlier_rights']) is_wide
  WHERE kind IN ('earlier_policies', 'earlier_rights') AND id[1]::oid >= 16384
), calls (is_wide, caller, callee) AS (
  SELECT is_wide, 0::oid, function FROM direct
  UNION SELECT is_wide, f.oid, it.callee FROM (SELECT DISTINCT is_wide, callee FROM calls) reached JOIN pg_proc f ON f.oid = reached.callee, LATERAL (
    SELECT id[1]::oid FROM regexp_matches(concat(f.prosqlbody, f.proargdefaults), ':(?:op)?funcid (\d+)', 'g') id
    UNION ALL SELECT g.oid FROM regexp_matches(f.prosrc, CASE WHEN NOT is_wide THEN '(?:("[^"]+"|\w+)\s*\.\s*)?("[^"]+"|\w+)\s*\('
        ELSE replace('(?:NAME\.)?NAME(?:\s|--[^\n]*\n|/\*(?:[^*]|\*+[^*/])*\*+/)*\(', 'NAME', '("[^"]+"|(?:[\w$]|[^\x01-\x7f])+)') END, 'g') word
      JOIN pg_proc g ON g.proname = ANY (ARRAY[trim(word[2], '"'), lower(word[2])]::name[])
      JOIN pg_namespace n ON n.oid = g.pronamespace
    WHERE coalesce(nspname IN (trim(word[1], '"'), lower(word[1])), nspname !~ '^(pg_|sharedview)')
  ) it (callee) WHERE it.callee >= 16384
), called (place, is_wide, function) AS (
  SELECT * FROM direct UNION SELECT place, is_wide, callee FROM called JOIN calls USING (is_wide) WHERE caller = function
), reached AS (
  SELECT place, array_agg(DISTINCT function) AS functions, array_agg(function) FILTER (WHERE NOT is_wide) AS hashed
  FROM called JOIN pg_proc f ON f.oid = function WHERE prokind = 'f' GROUP BY place

), found AS MATERIALIZED (
  SELECT place, kind, relations[1] AS relation, function, functions,
    ARRAY(SELECT oid FROM reading WHERE polrelid = relations[1] AND CASE kind WHEN 'earlier_policies' THEN true WHEN 'policies' THEN
      EXISTS (SELECT FROM unnest(polroles) it WHERE CASE WHEN it = 0 THEN true ELSE pg_has_role(actor, it, 'USAGE') END) END) AS policies,
    CASE kind
      WHEN 'policies' THEN (SELECT CASE WHEN relrowsecurity AND NOT rolsuper AND NOT rolbypassrls
          AND (relforcerowsecurity OR NOT pg_has_role(actor, relowner, 'USAGE')) THEN 'restricted' ELSE 'true' END
        FROM pg_class c, pg_roles r WHERE c.oid = relations[1] AND r.oid = actor)
      -- These two pass a role that does not exist, since an earlier release's file only suggests its role.
      WHEN 'select' THEN (actor IS NULL OR has_any_column_privilege(actor, relations[1], 'SELECT') AND NOT EXISTS (
        SELECT FROM pg_attribute WHERE attrelid = relations[1] AND attnum > 0 AND NOT attisdropped
          AND coalesce(attname = ANY (columns), true) AND NOT has_column_privilege(actor, attrelid, attnum, 'SELECT')))::text
      WHEN 'usage' THEN (actor IS NULL OR (SELECT has_schema_privilege(actor, oid, 'USAGE') FROM pg_namespace WHERE nspname = name[1]))::text
      WHEN 'function' THEN (SELECT concat_ws(' ', has_function_privilege(actor, p.oid, 'EXECUTE'), lanname, proisstrict, prosecdef,
          pg_get_function_result(p.oid), ARRAY(SELECT unnest(proconfig) COLLATE "C" ORDER BY 1))
        FROM pg_proc p JOIN pg_language l ON l.oid = prolang WHERE p.oid = function)
      WHEN 'name' THEN (SELECT coalesce(string_agg(DISTINCT concat(nspname, other) COLLATE "C", ' '), 'true') FROM (
          SELECT relnamespace, NULL FROM pg_class WHERE types IS NULL AND relname = name[2] AND oid <> relations[1]
          UNION ALL SELECT p.pronamespace, oidvectortypes(p.proargtypes) FROM pg_proc p, pg_proc own
          WHERE own.oid = function AND p.proname = name[2] AND p.oid <> function
            AND p.pronargs - p.pronargdefaults <= own.pronargs AND p.pronargs >= own.pronargs - own.pronargdefaults
        ) it (schema, other) JOIN pg_namespace n ON n.oid = schema JOIN paths ON paths.place = asked.place AND nspname = ANY (schemas || name[1])
        WHERE has_schema_privilege(searcher, n.oid, 'USAGE')
          AND (other <> types OR coalesce(array_position(schemas, nspname) < array_position(schemas, name[1]), true)))
      -- What takes one of an extension's own types is left out, since it comes with that type, and fits no other.
      WHEN 'overloads' THEN (SELECT coalesce(nullif(string_agg(DISTINCT on_path, '; '), ''), 'true') FROM paths, LATERAL (
          SELECT coalesce(string_agg(concat(nspname, '.', label, '(', array_to_string(operands::regtype[], ','), ')') COLLATE "C", ' '
            ORDER BY label, array_position(schemas, nspname), operands::regtype[]::text COLLATE "C"), '') FROM (
            SELECT pronamespace, proname, proargtypes::oid[] FROM pg_proc WHERE proname = ANY (name) AND oid >= 16384
            UNION ALL SELECT oprnamespace, oprname, ARRAY[oprleft, oprright] FROM pg_operator WHERE oprname = ANY (name) AND oid >= 16384
            UNION ALL SELECT typnamespace, typname, '{}' FROM pg_type WHERE typname = ANY (name) AND oid >= 16384 AND typtype <> 'c'
          ) it (schema, label, operands) JOIN pg_namespace n ON n.oid = schema
          WHERE nspname = ANY (schemas) AND has_schema_privilege(searcher, n.oid, 'USAGE')
            AND NOT EXISTS (SELECT FROM pg_type WHERE oid = ANY (operands) AND oid >= 16384 AND typtype IN ('b', 'c'))
        ) it (on_path) WHERE paths.place = asked.place)
      WHEN 'columns' THEN ARRAY(SELECT described FROM typed WHERE attrelid = relations[1] AND attname = ANY (columns) ORDER BY 1)::text
      WHEN 'setting' THEN (SELECT coalesce('= ' || string_agg(DISTINCT value COLLATE "C", ' '), 'true') FROM configured
        WHERE configured.place = asked.place AND value <> '' AND NOT (name[1] = 'TimeZone' AND value ~* '^(Etc/)?(UTC|GMT)$')
          AND NOT (name[1] = 'row_security' AND value ~* '^(on|t|y|1)'))
      WHEN 'earlier_policies' THEN (SELECT CASE WHEN NOT relrowsecurity THEN 'true' WHEN relforcerowsecurity THEN 'forced' ELSE 'enabled' END
        FROM pg_class WHERE oid = relations[1])
      WHEN 'earlier_rights' THEN (SELECT string_agg(it COLLATE "C", ' ' ORDER BY it COLLATE "C") FROM (
          SELECT oid, rolname::text FROM pg_roles WHERE coalesce(oid = actor, NOT rolsuper AND NOT rolbypassrls
            AND rolname !~ '^(pg_|sharedview)' AND has_any_column_privilege(oid, relations[1], 'SELECT'))
          UNION ALL SELECT proowner, oid::regprocedure::text FROM pg_proc WHERE oid = ANY (functions) AND prosecdef
        ) actors (id, label) JOIN pg_roles r ON r.oid = id, LATERAL (
          SELECT concat_ws(' ', label, relname, has_schema_privilege(id, relnamespace, 'USAGE'), has_table_privilege(id, c.oid, 'SELECT'),
            ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT has_table_privilege(id, c.oid, 'SELECT')
              AND has_column_privilege(id, c.oid, attnum, 'SELECT') ORDER BY 1),
            CASE WHEN relrowsecurity AND NOT rolsuper AND NOT rolbypassrls AND (relforcerowsecurity OR NOT pg_has_role(id, relowner, 'USAGE'))
              THEN ARRAY(SELECT DISTINCT pg_get_userbyid(member) FROM reading, unnest(polroles) member
                WHERE polrelid = c.oid AND CASE WHEN member <> 0 THEN pg_has_role(id, member, 'USAGE') END ORDER BY 1) END)
          FROM pg_class c WHERE c.oid = ANY (relations)
          UNION ALL SELECT concat_ws(' ', label, f::regprocedure) FROM unnest(functions) f WHERE NOT has_function_privilege(id, f, 'EXECUTE')
        ) rights (it))
        -- What their hashes lack: the functions that their search missed, and what could change the names in a quoted body.
        || ARRAY(SELECT it COLLATE "C" FROM pg_proc f, coalesce(CASE WHEN prosecdef THEN proowner END, actor) runner, LATERAL (
          SELECT ARRAY(SELECT oid FROM pg_namespace WHERE nspname = pg_get_userbyid(runner) OR lower(nspname) = ANY (regexp_split_to_array(
            lower(coalesce(proconfig, ARRAY(SELECT unnest(setconfig) FROM pg_db_role_setting) || 'public'::text)::text), '\W+')))
        ) path (searched), LATERAL (
          SELECT concat_ws(' ', f.oid::regprocedure, prosecdef, proconfig, prosrc, prosqlbody) WHERE f.oid <> ALL (hashed)
          UNION ALL SELECT oid::regoperator::text FROM pg_operator WHERE prosrc <> '' AND oprnamespace = ANY (searched)
            AND oid >= 16384 AND greatest(oprleft, oprright) < 16384 AND oprname IN ('=', '<>', '<', '<=', '>', '>=')
          UNION ALL SELECT concat(c.relname, ' ', other) FROM pg_class c, regexp_split_to_array(lower(prosrc), '\W+') words, LATERAL (
            SELECT described FROM typed WHERE attrelid = c.oid AND lower(attname) = ANY (words) AND (atttypid >= 16384 OR attname = ANY (proargnames))
            UNION ALL SELECT concat(nspname, ' ', has_schema_privilege(runner, n.oid, 'USAGE')) FROM pg_class rival JOIN pg_namespace n ON n.oid = relnamespace
            WHERE rival.relname = c.relname AND rival.oid <> c.oid AND lower(relname) = ANY (regexp_split_to_array(lower(replace(prosrc, '"', '')), '[^\w.]+'))
              AND n.oid = ANY (searched)
          ) it (other) WHERE c.oid = ANY (relations) AND lower(c.relname) = ANY (words)
        ) lacked (it) WHERE f.oid = ANY (functions) GROUP BY 1 ORDER BY 1)::text
    END AS facts
  FROM asked LEFT JOIN reached USING (place)
)
SELECT coalesce(json_agg(json_build_object(
  'stamp', left(encode(sha256(convert_to(concat(facts, CASE
    WHEN facts = 'true' THEN NULL
    WHEN kind = 'function' THEN (SELECT concat(prosrc, proargnames, proargmodes,
        regexp_replace(concat(prosqlbody, proargdefaults), ':(location|stmt_location|stmt_len|list_start|list_end) -?\d+', '', 'g'),
        ARRAY(SELECT concat(pg_describe_object(refclassid, refobjid, refobjsubid), ARRAY(SELECT enumlabel FROM pg_enum WHERE enumtypid = refobjid ORDER BY oid))
          FROM pg_depend WHERE classid = 'pg_proc'::regclass AND objid = function ORDER BY 1))
      FROM pg_proc WHERE oid = function)
    WHEN kind = 'policies' THEN ARRAY(SELECT concat(polpermissive, tree) FROM reading WHERE oid = ANY (policies) ORDER BY 1)::text
    WHEN kind = 'earlier_policies' THEN concat(
      ARRAY(SELECT concat(polpermissive, polroles::regrole[], tree) FROM reading WHERE oid = ANY (policies) ORDER BY 1),
      ARRAY(SELECT sha256(convert_to(p::text, getdatabaseencoding())) FROM pg_proc p WHERE oid = ANY (functions) ORDER BY oid))
    END), getdatabaseencoding())), 'hex'), 16),
  'facts', CASE WHEN NOT $2::text::bool THEN ''
    WHEN kind <> 'earlier_policies' OR facts IS NULL OR facts = 'true' THEN coalesce(facts, 'missing')
    ELSE (SELECT left(encode(sha256(convert_to(coalesce(string_agg(it, chr(10) ORDER BY it COLLATE "C"), ''), 'UTF8')), 'hex'), 16) FROM (
      SELECT concat_ws(' ', polpermissive, ARRAY(SELECT role::regrole::text COLLATE "C" FROM unnest(polroles) role ORDER BY 1),
        pg_get_expr(polqual, polrelid)) FROM pg_policy WHERE oid = ANY (policies)
      UNION ALL SELECT facts WHERE facts = 'forced'
      UNION ALL SELECT pg_get_functiondef(oid) FROM pg_proc WHERE oid = ANY (functions)) printed (it)) END,
  'printed', CASE WHEN NOT $2::text::bool THEN '{}'
    WHEN facts = 'restricted' THEN ARRAY(
      SELECT format('%s (%s)', polpermissive, pg_get_expr(polqual, polrelid)) FROM pg_policy WHERE oid = ANY (policies))
    WHEN kind = 'function' THEN ARRAY(SELECT format('(%s) %s', pg_get_function_arguments(oid), coalesce(pg_get_function_sqlbody(oid), prosrc))
      FROM pg_proc WHERE oid = function)
    ELSE '{}' END) ORDER BY place), '[]')
FROM found
