-- The tables that README.md writes policies for, and stand-ins for Supabase's functions.
CREATE SCHEMA auth;
CREATE FUNCTION auth.jwt() RETURNS jsonb LANGUAGE sql STABLE AS $$ SELECT current_setting('request.jwt.claims')::jsonb $$;
CREATE FUNCTION auth.uid() RETURNS uuid LANGUAGE sql STABLE AS $$ SELECT (auth.jwt() ->> 'sub')::uuid $$;

CREATE TABLE users (id uuid PRIMARY KEY, role text);
CREATE TABLE team_members (user_id uuid, team_id int, PRIMARY KEY (user_id, team_id));
CREATE TABLE notes (id int PRIMARY KEY, owner_id uuid);
CREATE TABLE invoices (id int PRIMARY KEY, org_id int);
CREATE TABLE reports (id int PRIMARY KEY, region text);
CREATE TABLE projects (id int PRIMARY KEY, team_id int);
CREATE TABLE documents (id int PRIMARY KEY, author_id uuid, team_id int, deleted_at date);
CREATE TABLE comments (id int PRIMARY KEY, document_id int);
CREATE TABLE tickets (id int PRIMARY KEY, owner_id uuid);
CREATE TABLE audit_log (id int PRIMARY KEY, action text);
CREATE TABLE profiles (id int PRIMARY KEY, name text, email text);

DO $$
DECLARE name text;
BEGIN
  IF to_regrole('authenticated') IS NULL THEN CREATE ROLE authenticated; END IF;
  FOR name IN SELECT tablename FROM pg_tables WHERE schemaname = 'public' AND tablename <> 'users' LOOP
    EXECUTE format('ALTER TABLE %I ENABLE ROW LEVEL SECURITY', name);
  END LOOP;
END $$;
GRANT USAGE ON SCHEMA auth TO authenticated;
GRANT SELECT ON ALL TABLES IN SCHEMA public TO authenticated;
