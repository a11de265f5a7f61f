-- Each problem with the application's tables, as a `doctor::TableProblem`. It must work before our schema exists.
SELECT coalesce(json_agg(json_build_object('table', c.oid::regclass,
    'problem', format(problem, c.oid::regclass, partial),
    'fix', format(fix, c.oid::regclass, current_user, relnamespace::regnamespace, partial, installer.rolname, array_to_string(schemas, ', '),
      current_database()),
    'needs_admission', step = 6,
    'is_withheld', (@is_upgrade@ OR c.oid::int8 <= offered.last) AND CASE step
      -- A new role gets what another engine's role has. After a restore without privileges, only the publication tells.
      WHEN 3 THEN @has_rights@ OR NOT coalesce((SELECT bool_or(has_table_privilege(engine, c.oid, 'SELECT')) FROM unnest(engines) engine), is_listed)
      WHEN 4 THEN NOT is_listed
      -- If the publication has been lost, the record of a table's former identity shows that it was there.
      WHEN 6 THEN EXISTS (SELECT FROM pg_publication WHERE starts_with(pubname, 'sharedview') AND pubname !~ '_facts$')
        OR c.oid NOT IN (SELECT coalesce(pg_partition_root(tgrelid)::oid, tgrelid) FROM pg_trigger WHERE tgname = 'sharedview_replica_identity')
      ELSE false END,
    'owner', CASE WHEN NOT owns AND step <> 7 THEN json_build_object('name', relowner::regrole, 'is_provider', is_provider,
      'is_grantable', NOT owner.rolsuper AND NOT is_provider AND (pg_has_role(relowner, 'MEMBER WITH ADMIN OPTION')
        OR current_setting('server_version_num')::int < 160000 AND (SELECT rolcreaterole FROM pg_roles WHERE rolname = current_user))) END
  ) ORDER BY nspname, relname, step), '[]')
FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace JOIN pg_roles owner ON owner.oid = relowner,
  LATERAL (SELECT EXISTS (SELECT FROM pg_constraint WHERE conrelid = c.oid AND contype = 'p')
      -- As `key_index` in schema.sql.
      OR relkind = 'r' AND EXISTS (SELECT FROM pg_index WHERE indrelid = c.oid AND indisunique AND indimmediate AND indisvalid AND indpred IS NULL
        AND indkey[:indnkeyatts - 1] <@ ARRAY(SELECT attnum FROM pg_attribute WHERE attrelid = c.oid AND attnotnull)) AS has_key,
    pg_has_role(relowner, 'USAGE') AS owns, owner.rolname ~ '^(supabase_|(rds|cloudsql|cloud_)admin$)' AS is_provider,
    -- As `partial_publications` in publications.sql.
    (SELECT min(pubname::text) FROM pg_publication p, LATERAL (
        SELECT prattrs FROM pg_publication_rel WHERE prpubid = p.oid AND NOT puballtables AND c.oid IN (prrelid, pg_partition_root(prrelid))
        UNION ALL SELECT NULL WHERE puballtables AND NOT EXISTS (SELECT FROM pg_publication_rel WHERE prpubid = p.oid AND prrelid = c.oid)
        UNION ALL SELECT NULL FROM pg_publication_namespace WHERE pnpubid = p.oid AND (pnnspid = n.oid OR c.relkind = 'p'
          AND EXISTS (SELECT FROM pg_class part WHERE part.relnamespace = pnnspid AND pg_partition_root(part.oid) = c.oid))
      ) published
      WHERE pubname <> '@name@' AND (pubupdate OR pubdelete) AND (prattrs IS NOT NULL OR EXISTS (SELECT FROM pg_attribute
        WHERE attrelid = c.oid AND attgenerated <> '' AND attgenerated::text <> to_jsonb(p) ->> 'pubgencols'))) AS partial,
    EXISTS (SELECT FROM pg_publication p JOIN pg_publication_rel ON prpubid = p.oid
      WHERE pubname = '@name@' AND prrelid = c.oid AND NOT puballtables) AS is_listed,
    EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attgenerated = 'v') AS has_virtual,
    c.relkind = 'r' AND EXISTS (SELECT FROM pg_inherits WHERE inhparent = c.oid) AS has_children) t,
  (SELECT * FROM pg_roles WHERE rolname = coalesce((SELECT pg_get_userbyid(nspowner) FROM pg_namespace WHERE nspname = '@name@'), current_user)) installer,
  -- As `authors` and `reader_schemas` in reads.sql.
  LATERAL (WITH RECURSIVE used(type_oid) AS (SELECT atttypid FROM pg_attribute WHERE attrelid = c.oid AND atttypid >= 16384
        UNION SELECT part FROM used JOIN pg_type ty ON ty.oid = type_oid,
          unnest(ARRAY[typelem, typbasetype] || ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid)) part WHERE part >= 16384)
    SELECT relowner || array_agg(typowner) AS authors,
        (n.oid || array_agg(DISTINCT typnamespace) FILTER (WHERE typtype = 'e' AND typnamespace <> n.oid))::regnamespace[] AS schemas
      FROM used JOIN pg_type ty ON ty.oid = type_oid) code,
  -- As `isolate_reads` there. A role that cannot install the schema leaves that to an administrator.
  LATERAL (SELECT installer.rolsuper OR to_regnamespace('@name@') IS NULL AND NOT has_database_privilege(current_database(), 'CREATE')
    OR (SELECT bool_and(pg_has_role(author, session_user, 'MEMBER')) FROM unnest(authors) author)
    OR installer.rolcreaterole AND (has_database_privilege('public', current_database(), 'TEMP')
        OR has_database_privilege(installer.oid, current_database(), 'TEMP WITH GRANT OPTION'))
      AND has_table_privilege(installer.oid, c.oid, 'SELECT WITH GRANT OPTION')
      AND (SELECT bool_and(has_schema_privilege('public', used, 'USAGE') OR has_schema_privilege(installer.oid, used, 'USAGE WITH GRANT OPTION'))
        FROM unnest(schemas) used)
      AND CASE WHEN NOT relrowsecurity THEN true
        -- Before Postgres 16, only a superuser can give a role BYPASSRLS.
        WHEN owner.rolsuper OR owner.rolbypassrls THEN installer.rolbypassrls AND current_setting('server_version_num')::int >= 160000
        ELSE installer.rolbypassrls OR pg_has_role(installer.oid, relowner, 'USAGE') AND NOT relforcerowsecurity END
    OR owns AND NOT (owner.rolsuper OR owner.rolbypassrls OR relrowsecurity AND relforcerowsecurity)
      AND has_database_privilege(relowner, current_database(), 'TEMP') AND has_schema_privilege(relowner, n.oid, 'USAGE')
      AND (SELECT bool_and(pg_has_role(author, relowner, 'USAGE')) FROM unnest(authors || installer.oid) author) AS can_be_isolated,
    -- Another role's table matters only once an administrator has offered it.
    owns OR @is_admitted@ OR is_listed AS is_on_offer) reads,
  -- See `note_offered` in admission.sql. An installation without that note may have been offered any table, even if its schema is gone.
  (SELECT CASE WHEN count(*) = 0 AND NOT EXISTS (SELECT FROM pg_publication WHERE pubname = '@name@_facts') THEN 0
      ELSE coalesce((SELECT substring(obj_description(note.oid, 'pg_class')
          FROM '^Table ' || note.oid || ' was offered the tables up to (\d{1,10})$')::int8
        FROM pg_class note WHERE relnamespace = to_regnamespace('@name@') AND relname = 'admitted'), 4294967295) END AS last,
      array_agg(grantee) FILTER (WHERE proname = 'repair' AND grantee NOT IN (0, proowner)) AS engines
    FROM pg_proc LEFT JOIN aclexplode(proacl) ON true WHERE pronamespace = to_regnamespace('@name@')) offered,
  LATERAL (VALUES
    (1, NOT has_key, '%s has no primary key, so it cannot be synced', '-- ALTER TABLE %s ADD PRIMARY KEY (<columns>);'),
    (2, relpersistence = 'u', '%s is unlogged, so it cannot be synced', '-- ALTER TABLE %s SET LOGGED;'),
    (3, NOT has_schema_privilege(n.oid, 'USAGE') OR NOT has_table_privilege(c.oid, 'SELECT'),
      'the engine may not read %s', 'GRANT USAGE ON SCHEMA %3$s TO %2$I; GRANT SELECT ON %1$s TO %2$I;'),
    (4, row_security_active(c.oid), 'row-level security hides rows of %s from the engine', 'ALTER ROLE %2$I BYPASSRLS;'),
    (5, partial IS NOT NULL, '%s cannot be synced while the publication %I leaves out one of its columns',
      '-- remove the column list from %4$I, or set its publish_generated_columns = stored'),
    (5, has_virtual, '%s has a virtual generated column, so it cannot be synced', '-- make the column of %s STORED'),
    (5, EXISTS (SELECT FROM pg_publication p JOIN pg_publication_rel ON prpubid = p.oid AND prrelid = c.oid WHERE pubname = '@name@' AND puballtables),
      'the publication @name@ excepts %s, so it cannot be synced', '-- to sync %s, take it off that EXCEPT list'),
    -- As `subscribed_by_index` in identity.sql.
    (5, c.oid IN (SELECT coalesce(pg_partition_root(indrelid)::oid, indrelid) FROM pg_index i JOIN pg_class fed ON fed.oid = indrelid
        WHERE indisreplident AND fed.relkind = 'r' AND EXISTS (SELECT FROM pg_subscription_rel
            WHERE srrelid = indrelid OR srrelid IN (SELECT relid FROM pg_partition_ancestors(indrelid)))
          AND NOT EXISTS (SELECT FROM pg_index p WHERE p.indrelid = i.indrelid AND p.indisprimary AND p.indimmediate
            AND p.indkey[:p.indnkeyatts - 1] <@ i.indkey[:i.indnkeyatts - 1])),
      'a subscription finds the rows of %s by its replica identity index, so it cannot be synced',
      '-- make the columns of that index the primary key of %s'),
    (5, has_children, 'other tables inherit from %s, so it cannot be synced', '-- sync each child of %s instead'),
    (6, has_key AND partial IS NULL AND NOT has_virtual AND NOT has_children AND relpersistence = 'p'
        AND NOT (owns AND NOT EXISTS (SELECT FROM pg_publication WHERE pubname = '@name@' AND NOT pg_has_role(pubowner, 'USAGE')))
        AND NOT EXISTS (SELECT FROM pg_publication p LEFT JOIN pg_publication_rel r ON r.prpubid = p.oid
          WHERE pubname = '@name@' AND (puballtables OR prrelid = c.oid)) AND NOT @is_admitted@,
      'the engine may not publish %s', '  PERFORM @name@.admit(NULL::%s);'),
    (7, is_on_offer AND NOT can_be_isolated,
      '%s cannot be synced without a role of its own, since the owner of that table or of one of its types could run code as the engine',
      'ALTER ROLE %5$I CREATEROLE' || CASE WHEN relrowsecurity THEN ' BYPASSRLS' ELSE '' END
        || '; GRANT SELECT ON %1$s TO %5$I WITH GRANT OPTION; GRANT USAGE ON SCHEMA %6$s TO %5$I WITH GRANT OPTION; GRANT TEMP ON DATABASE %7$I TO %5$I WITH GRANT OPTION;'
        || ' -- or have a superuser run what `sharedview doctor --install-sql` prints')
  ) finding(step, applies, problem, fix)
WHERE applies AND relkind IN ('r', 'p') AND NOT relispartition AND c.oid >= 16384
  AND nspname NOT LIKE 'pg\_%' AND nspname NOT LIKE 'sharedview%'
