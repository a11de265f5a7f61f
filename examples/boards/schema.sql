CREATE TYPE status AS ENUM ('backlog', 'todo', 'doing', 'done');
CREATE TABLE users (id text PRIMARY KEY, name text NOT NULL, color text NOT NULL);
CREATE TABLE teams (id text PRIMARY KEY);
CREATE TABLE members (user_id text, team_id text REFERENCES teams, PRIMARY KEY (user_id, team_id));
CREATE TABLE tasks (
  id text COLLATE "C" NOT NULL,
  team_id text NOT NULL,
  title text NOT NULL CHECK (btrim(title) <> ''),
  status status NOT NULL,
  assignee_id text,
  rank float8 NOT NULL -- A column has its highest rank at the top.
);
CREATE TABLE labels (task_id text COLLATE "C", name text COLLATE "C", PRIMARY KEY (task_id, name));
CREATE TABLE comments (
  id uuid PRIMARY KEY,
  task_id text COLLATE "C" NOT NULL,
  author_id text NOT NULL REFERENCES users,
  body text NOT NULL,
  at timestamptz NOT NULL DEFAULT now()
);
CREATE TABLE writers (
  user_id text, writer text, PRIMARY KEY (user_id, writer),
  number int NOT NULL DEFAULT 0, refusals jsonb NOT NULL DEFAULT '{}', written_at timestamptz NOT NULL DEFAULT now()
);

INSERT INTO users VALUES ('ada', 'Ada', '#c2338a'), ('ben', 'Ben', '#3b5bdb'), ('cleo', 'Cleo', '#08806a'), ('dev', 'Dev', '#b85c00');
INSERT INTO teams VALUES ('Design'), ('Platform'), ('Mobile'), ('Growth');
INSERT INTO members VALUES ('ada', 'Design'), ('ada', 'Platform'), ('ben', 'Platform'), ('ben', 'Mobile'), ('dev', 'Growth');
INSERT INTO members SELECT 'cleo', id FROM teams;

-- A million tasks, of which one in a hundred has left the backlog.
CREATE FUNCTION any_of(VARIADIC choices text[]) RETURNS text LANGUAGE sql RETURN choices[1 + floor(random() * cardinality(choices))];
CREATE FUNCTION any_title() RETURNS text LANGUAGE sql RETURN
  any_of('Fix', 'Polish', 'Test', 'Speed up', 'Document', 'Redesign', 'Simplify', 'Translate') || ' ' ||
  any_of('search', 'sign-in', 'exports', 'the inbox', 'settings', 'uploads', 'invites', 'reports');
INSERT INTO tasks
  SELECT n, any_of('Design', 'Platform', 'Mobile', 'Growth'), any_title(),
    CASE WHEN n % 100 = 0 THEN any_of('todo', 'todo', 'doing', 'done', 'done', 'done')::status ELSE 'backlog' END,
    CASE WHEN n % 5 = 0 THEN any_of('ada', 'ben', 'cleo', 'dev') END, n
  FROM generate_series(1, 1000000) AS n;
INSERT INTO labels SELECT n, name FROM generate_series(100, 1000000, 100) AS n, unnest('{bug,feature,urgent}'::text[]) AS name WHERE random() < 0.3;

ALTER TABLE tasks ADD PRIMARY KEY (id), ADD FOREIGN KEY (assignee_id) REFERENCES users;
CREATE INDEX ON tasks (team_id);
CREATE INDEX ON labels (name);
CREATE INDEX ON comments (task_id);
ANALYZE;
