-- Policies as applications write them, for `shapes import-rls`. The functions in `auth` stand in for Supabase's.
CREATE ROLE authenticated;
CREATE ROLE staff;
CREATE SCHEMA auth;
CREATE FUNCTION auth.jwt() RETURNS jsonb LANGUAGE sql STABLE AS $$ SELECT current_setting('request.jwt.claims', true)::jsonb $$;
CREATE FUNCTION auth.uid() RETURNS uuid LANGUAGE sql STABLE AS $$ SELECT (auth.jwt() ->> 'sub')::uuid $$;
GRANT USAGE ON SCHEMA auth TO authenticated;

DO $$
DECLARE
  name text;
BEGIN
  PERFORM setseed(0.5);
  FOREACH name IN ARRAY string_to_array('notes members documents comments invoices reports tickets profiles boards Pages settings '
      'shared keyed ranked counted looping outer_joined procedural rounded sealed inherited unclear staffed invited ambiguous uncalled unread unsecured', ' ') LOOP
    EXECUTE format($sql$
      CREATE TABLE %1$I (id int PRIMARY KEY, owner uuid, team int, parent int, name varchar, deleted bool);
      INSERT INTO %1$I SELECT id, ('00000000-0000-0000-0000-00000000000' || (random() * 9)::int)::uuid, nullif((random() * 15)::int, 0),
        (random() * 60)::int, 'r' || (random() * 6)::int, random() < 0.3 FROM generate_series(1, 60) id;
      ALTER TABLE %1$I ENABLE ROW LEVEL SECURITY;
      GRANT SELECT ON %1$I TO authenticated $sql$, name);
  END LOOP;
END $$;
CREATE TABLE users (id uuid PRIMARY KEY, role varchar, team int);
INSERT INTO users VALUES ('00000000-0000-0000-0000-000000000001', 'admin', 1), ('00000000-0000-0000-0000-000000000002', 'user', 2);
GRANT SELECT ON users TO authenticated;

CREATE FUNCTION my_teams() RETURNS SETOF int LANGUAGE sql STABLE SECURITY DEFINER SET search_path = '' SET row_security = off
  AS 'SELECT team FROM public.members WHERE owner = auth.uid(); -- even those that were deleted';
CREATE FUNCTION is_member(wanted int, uuid) RETURNS bool LANGUAGE sql
  AS 'select exists (select 1 from members where team = wanted and owner = $2)';
CREATE FUNCTION my_role() RETURNS text LANGUAGE sql BEGIN ATOMIC SELECT role FROM users WHERE id = auth.uid(); END;
CREATE FUNCTION owns_board(board int) RETURNS bool LANGUAGE plpgsql SECURITY DEFINER
  AS 'BEGIN RETURN board > 5 AND EXISTS (SELECT FROM boards WHERE id = board AND owner = auth.uid()); END';
CREATE FUNCTION has_rank(wanted int, ranks text[] DEFAULT NULL, person uuid DEFAULT auth.uid()) RETURNS bool SECURITY DEFINER
  RETURN EXISTS (SELECT FROM members WHERE team = wanted AND owner = person AND (ranks IS NULL OR name = ANY (ranks)));
CREATE FUNCTION team_list() RETURNS int[] RETURN ARRAY(SELECT team FROM members WHERE owner = auth.uid());

CREATE POLICY own ON notes USING (owner = (SELECT auth.uid()));
CREATE POLICY writing ON notes FOR UPDATE USING (true);
CREATE POLICY of_staff ON notes TO staff USING (true);
CREATE POLICY present ON members FOR SELECT TO authenticated USING (NOT deleted);
CREATE POLICY author ON documents FOR SELECT USING (auth.uid() = owner);
CREATE POLICY team ON documents FOR SELECT USING (team IN (SELECT my_teams()));
CREATE POLICY not_deleted ON documents AS RESTRICTIVE FOR SELECT USING (NOT deleted AND name NOT IN ('r1', 'it''s'));
CREATE POLICY visible ON comments USING (EXISTS (SELECT 1 FROM documents d WHERE d.id = comments.parent));
CREATE POLICY tenant ON invoices USING (team = (auth.jwt() -> 'app' ->> 'org')::int);
CREATE POLICY listed ON reports USING (name IN (SELECT jsonb_array_elements_text(auth.jwt() -> 'regions')));
CREATE POLICY own_or_admin ON tickets USING (is_member(team, auth.uid()) OR my_role() = 'admin');
CREATE POLICY everyone ON profiles USING (true);
REVOKE SELECT ON profiles FROM authenticated;
GRANT SELECT (id, name) ON profiles TO authenticated;
CREATE POLICY under_mine ON boards USING (owns_board(parent));
CREATE POLICY joined ON "Pages" USING (parent IN (SELECT n.id FROM notes n JOIN members m ON m.id = n.parent JOIN users u ON u.id = n.owner)
  OR team = ANY (team_list()));
CREATE POLICY by_setting ON settings USING (team = current_setting('app.org')::int OR team IN (SELECT * FROM my_teams()));
CREATE POLICY either ON shared USING (parent IN (SELECT id FROM notes UNION SELECT id FROM documents));
CREATE POLICY by_rank ON ranked USING (has_rank(team, ARRAY['r1', 'r2', 'r3']) OR has_rank(parent));
CREATE POLICY by_uuid ON keyed USING (owner = (nullif(current_setting('request.jwt.claims', true), '')::json #>> '{app,team}')::uuid);

CREATE FUNCTION steps() RETURNS bool LANGUAGE plpgsql AS 'BEGIN IF auth.uid() IS NULL THEN RETURN false; END IF; RETURN true; END';
CREATE FUNCTION half(int) RETURNS int LANGUAGE sql AS 'SELECT $1 / 2.0';
CREATE POLICY few ON counted USING ((SELECT count(*) FROM notes) < 5);
CREATE POLICY itself ON looping USING (parent IN (SELECT id FROM looping));
CREATE POLICY lonely ON outer_joined USING (id IN (SELECT notes.id FROM notes LEFT JOIN members ON members.id = notes.id));
CREATE POLICY stepwise ON procedural USING (steps());
CREATE POLICY halved ON rounded USING (half(id) = 1);

-- A name can mean a table of another schema than `public`.
CREATE ROLE keeper;
CREATE SCHEMA keeper AUTHORIZATION keeper CREATE TABLE users (id uuid PRIMARY KEY, team int);
INSERT INTO keeper.users VALUES ('00000000-0000-0000-0000-000000000003', 3);
GRANT USAGE ON SCHEMA auth, keeper TO keeper, authenticated;
GRANT SELECT ON users, keeper.users TO keeper, authenticated;
CREATE FUNCTION my_team() RETURNS int LANGUAGE sql AS 'SELECT team FROM users WHERE id = auth.uid()';
CREATE FUNCTION team_by_path() RETURNS int LANGUAGE sql SET search_path = keeper, public AS 'SELECT my_team()';
CREATE FUNCTION team_by_owner() RETURNS int LANGUAGE sql SECURITY DEFINER SET search_path = "$user", public
  AS 'SELECT team FROM users WHERE id = auth.uid()';
CREATE FUNCTION either_team() RETURNS int LANGUAGE sql SECURITY DEFINER AS 'SELECT my_team()';
ALTER FUNCTION team_by_owner OWNER TO keeper;
ALTER FUNCTION either_team OWNER TO keeper;
CREATE POLICY by_path ON inherited USING (team = team_by_path() OR parent = team_by_owner());
CREATE POLICY by_path ON unclear USING (team = either_team());

-- This one is not Supabase's.
CREATE FUNCTION auth.role() RETURNS text LANGUAGE sql AS 'SELECT role FROM users WHERE id = auth.uid()';
CREATE POLICY by_role ON staffed USING (auth.role() <> 'user');

CREATE EXTENSION citext;
ALTER TABLE invited ALTER name TYPE citext;
CREATE POLICY by_address ON invited USING (name = (auth.jwt() ->> 'email')::citext OR name = 'R0');

-- Postgres answers each of these with an error.
CREATE FUNCTION is_in(team int) RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN EXISTS (SELECT FROM users WHERE id = auth.uid() AND team > 0); END';
CREATE POLICY clash ON ambiguous USING (is_in(team));
CREATE FUNCTION anybody() RETURNS bool RETURN true;
REVOKE EXECUTE ON FUNCTION anybody FROM PUBLIC;
CREATE POLICY revoked ON uncalled USING (anybody());
CREATE POLICY hidden ON unread USING (team IN (SELECT team FROM profiles));
CREATE FUNCTION has_notes() RETURNS bool SET row_security = off RETURN EXISTS (SELECT FROM notes);
CREATE POLICY unable ON unsecured USING (has_notes());
