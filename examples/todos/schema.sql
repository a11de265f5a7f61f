CREATE TABLE lists (id uuid PRIMARY KEY, name text NOT NULL);
CREATE TABLE members (user_id text, list_id uuid REFERENCES lists, PRIMARY KEY (user_id, list_id));
CREATE TABLE todos (
  id uuid PRIMARY KEY,
  list_id uuid NOT NULL REFERENCES lists,
  title text NOT NULL,
  done boolean NOT NULL DEFAULT false,
  created_at timestamptz NOT NULL DEFAULT now()
);
CREATE INDEX ON todos (list_id);

-- How many of each browser's writes have been applied.
CREATE TABLE writers (
  user_id text, writer text, PRIMARY KEY (user_id, writer),
  number int NOT NULL DEFAULT 0, refusals jsonb NOT NULL DEFAULT '{}', written_at timestamptz NOT NULL DEFAULT now()
);

-- Ada has one list, with a hundred things to do.
INSERT INTO lists VALUES (gen_random_uuid(), 'Home');
INSERT INTO members SELECT 'ada', id FROM lists;
INSERT INTO todos (id, list_id, title, created_at)
  SELECT gen_random_uuid(), id, 'Chore ' || n, now() - (101 - n) * interval '1 hour'
  FROM lists, generate_series(1, 100) AS n;
