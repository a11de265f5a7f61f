-- What the policies in these tests are written with. The functions in `auth` read the token in the ways that Supabase's have.
CREATE ROLE authenticated;
CREATE SCHEMA auth;
CREATE EXTENSION citext;
GRANT USAGE ON SCHEMA auth TO authenticated;
ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO authenticated;
CREATE FUNCTION auth.jwt() RETURNS jsonb LANGUAGE sql STABLE AS $$
  SELECT coalesce(nullif(current_setting('request.jwt.claim', true), ''), nullif(current_setting('request.jwt.claims', true), ''))::jsonb $$;
CREATE FUNCTION auth.uid() RETURNS uuid LANGUAGE sql STABLE AS $$
  SELECT coalesce(nullif(current_setting('request.jwt.claim.sub', true), ''), auth.jwt() ->> 'sub')::uuid $$;
CREATE FUNCTION auth.email() RETURNS text LANGUAGE sql STABLE AS $$
  SELECT nullif(current_setting('request.jwt.claims', true)::jsonb ->> 'email', '')::text $$;

CREATE TABLE members (id int PRIMARY KEY, owner uuid, team int, name text, label citext, code text COLLATE "C", open bool, at timestamptz);
SELECT setseed(0.25);
INSERT INTO members SELECT id, ('00000000-0000-0000-0000-00000000000' || nullif(id % 6, 0))::uuid, nullif((random() * 5)::int, 0),
    texts[1 + random() * 7], texts[1 + random() * 7], texts[1 + random() * 7], nullif((random() * 2)::int, 2) = 1,
    timestamptz '2020-01-01 00:00+00' + id * interval '2 hours'
  FROM generate_series(1, 40) id, coalesce(ARRAY['ann', 'Ann', 'bob', '', 'é', 'É', '1']) texts;
CREATE TABLE users (id uuid PRIMARY KEY, name text UNIQUE, team int);
INSERT INTO users SELECT owner, (ARRAY['ann', 'bob', ''])[id], id FROM members WHERE id < 4;

-- Makes a copy of `members` that has this policy.
CREATE PROCEDURE guard(name text, policy text) LANGUAGE plpgsql AS $$ BEGIN
  EXECUTE format('CREATE TABLE %1$I (LIKE members INCLUDING ALL); INSERT INTO %1$I TABLE members;
    ALTER TABLE %1$I ENABLE ROW LEVEL SECURITY; CREATE POLICY reading ON %1$I USING (%2$s)', name, policy);
END $$;
