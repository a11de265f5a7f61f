-- No two tables have a column of one name, so that the checker can tell which columns a query uses.
CREATE SCHEMA app;
-- For tables that nobody syncs.
CREATE SCHEMA attic;
CREATE TYPE app.status AS ENUM ('todo', 'doing', 'done');
CREATE TYPE app.role AS ENUM ('viewer', 'editor', 'admin');
CREATE TYPE app.place AS (room text, floor int, desk int);

CREATE TABLE app.boards (board_id int PRIMARY KEY, is_open bool);
CREATE TABLE app.tickets (
  id int PRIMARY KEY, code int NOT NULL, board int, status app.status, title text, summary text, tag varchar(20),
  estimate int, due timestamptz, spent interval, cost float8, digest bytea, seat app.place, stages app.status[]);
CREATE TABLE app.members (member int, member_board int, role app.role, PRIMARY KEY (member, member_board));
CREATE TABLE app.events (event_id int, day int, event_board int, kind app.status, PRIMARY KEY (event_id, day))
  PARTITION BY RANGE (day);
CREATE TABLE app.events_0 PARTITION OF app.events FOR VALUES FROM (0) TO (10);
CREATE TABLE app.events_1 PARTITION OF app.events FOR VALUES FROM (10) TO (20);
CREATE TABLE app.events_2 PARTITION OF app.events FOR VALUES FROM (20) TO (30);
-- These keep the rows distinct while a primary key is being replaced.
CREATE UNIQUE INDEX ON app.tickets (id);
CREATE UNIQUE INDEX ON app.members (member, member_board);

INSERT INTO app.boards SELECT n, n % 2 = 0 FROM generate_series(0, 5) n;
INSERT INTO app.tickets
  SELECT n, n + 1000, n % 6, (enum_range(null::app.status))[n % 3 + 1], 'title ' || n, 'summary ' || n, 'tag', n,
    now(), '1 day 2 hours', n / 3.0, 'digest', ('hall', 1, n)::app.place, '{todo,done}'
  FROM generate_series(0, 23) n;
INSERT INTO app.members SELECT n % 2, n / 2, (enum_range(null::app.role))[n % 3 + 1] FROM generate_series(0, 9) n;
INSERT INTO app.events SELECT n, n * 2, n % 6, 'done' FROM generate_series(0, 14) n;
