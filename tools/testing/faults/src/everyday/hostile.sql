-- Migrations that try to leave little trace in the catalog. Only a storm of migrations draws from these.
-- The format is that of catalogue.sql.

== rewrite_to_the_same_type
ALTER TABLE app.tickets ALTER estimate TYPE int USING (estimate + 1) % 10

== rewrite_and_vacuum
ALTER TABLE app.boards ALTER is_open TYPE bool USING NOT is_open
VACUUM FULL app.boards

== rewrite_and_write_the_column_again
ALTER TABLE app.members ALTER role TYPE app.role USING (enum_range(role))[(member + member_board + {n}) % 3 + 1]
ALTER TABLE app.members ALTER role SET STATISTICS {n}

== rewrite_behind_a_harmless_change
ALTER TABLE app.tickets ALTER tag SET STATISTICS {n}; ALTER TABLE app.tickets ALTER cost TYPE float8 USING -cost;
  ALTER TABLE app.tickets ALTER cost SET STATISTICS {n}

== rewrite_a_partitioned_table
ALTER TABLE app.events ALTER event_board TYPE int USING 5 - event_board

== rewrite_in_a_savepoint
SAVEPOINT a; ALTER TABLE app.tickets ALTER board TYPE int USING 5 - board; RELEASE a; UPDATE app.tickets SET tag = '{n}'

== rewrite_rolled_back
SAVEPOINT a; ALTER TABLE app.tickets ALTER board TYPE int USING 5 - board; UPDATE app.tickets SET tag = 'undone';
  ROLLBACK TO a; UPDATE app.tickets SET tag = '{n}' WHERE id < 5

== another_type_and_back
ALTER TABLE app.tickets ALTER cost TYPE numeric(9, 1); UPDATE app.tickets SET cost = cost + 1;
  ALTER TABLE app.tickets ALTER cost TYPE float8

== another_collation
ALTER TABLE app.tickets ALTER title TYPE text COLLATE "und-x-icu"
UPDATE app.tickets SET title = (ARRAY['apple', 'Banana', 'cherry', 'Date'])[(id + {n}) % 4 + 1]
ALTER TABLE app.tickets ALTER title TYPE text COLLATE "default"

== another_type_with_no_rewrite
SET LOCAL timezone = UTC; ALTER TABLE app.tickets ALTER due TYPE timestamp
SET LOCAL timezone = UTC; ALTER TABLE app.tickets ALTER due TYPE timestamptz

== write_under_swapped_names
ALTER TABLE app.tickets RENAME title TO swap; ALTER TABLE app.tickets RENAME summary TO title;
  ALTER TABLE app.tickets RENAME swap TO summary; UPDATE app.tickets SET title = 'swapped {n}' WHERE id < 9;
  ALTER TABLE app.tickets RENAME title TO swap; ALTER TABLE app.tickets RENAME summary TO title;
  ALTER TABLE app.tickets RENAME swap TO summary

== write_under_another_label
ALTER TYPE app.status RENAME VALUE 'done' TO 'passing'; UPDATE app.tickets SET status = 'passing' WHERE id % 3 = {n} % 3;
  ALTER TYPE app.status RENAME VALUE 'passing' TO 'done'

== write_under_another_attribute
ALTER TYPE app.place ADD ATTRIBUTE wing int; UPDATE app.tickets SET seat.wing = 1; ALTER TYPE app.place DROP ATTRIBUTE wing

== write_in_another_schema superuser
ALTER TABLE app.boards SET SCHEMA attic; UPDATE attic.boards SET is_open = NOT is_open; ALTER TABLE attic.boards SET SCHEMA app

== write_without_old_rows superuser
ALTER TABLE app.tickets REPLICA IDENTITY DEFAULT; UPDATE app.tickets SET board = 5 - board;
  ALTER TABLE app.tickets REPLICA IDENTITY FULL

== write_to_a_partition_without_old_rows superuser
ALTER TABLE app.events_1 REPLICA IDENTITY DEFAULT; UPDATE app.events SET event_board = 5 - event_board;
  ALTER TABLE app.events_1 REPLICA IDENTITY FULL

== write_to_an_unlogged_partition superuser
ALTER TABLE app.events_1 SET UNLOGGED; UPDATE app.events_1 SET event_board = 5 - event_board; ALTER TABLE app.events_1 SET LOGGED

== write_outside_the_publication superuser
DO $$ BEGIN ALTER PUBLICATION sharedview DROP TABLE app.boards; UPDATE app.boards SET is_open = NOT is_open;
  ALTER PUBLICATION sharedview ADD TABLE app.boards; EXCEPTION WHEN undefined_object THEN END $$

== write_to_a_detached_partition
ALTER TABLE app.events DETACH PARTITION app.events_2; UPDATE app.events_2 SET event_board = 5 - event_board;
  ALTER TABLE app.events ATTACH PARTITION app.events_2 FOR VALUES FROM (20) TO (30)

== write_to_a_new_partition
CREATE TABLE app.events_{n} PARTITION OF app.events FOR VALUES FROM ({n}) TO ({n} + 1);
  INSERT INTO app.events VALUES (99, {n}, 1, NULL), (98, {n}, 2, NULL)
UPDATE app.events SET event_board = 3 WHERE event_id = 99
DROP TABLE app.events_{n}

== truncate_a_partition_as_a_replica
SET LOCAL session_replication_role = replica; TRUNCATE app.events_1

== truncate_a_partition_with_its_trigger_off superuser
ALTER TABLE app.events_2 DISABLE TRIGGER USER; TRUNCATE app.events_2; ALTER TABLE app.events_2 ENABLE TRIGGER USER

-- In a table with no column of variable width, journal/design/migrations.md says that this makes every client refetch.
== add_a_column_whose_default_is_gone
ALTER TABLE app.tickets ADD extra int DEFAULT {n}; ALTER TABLE app.tickets ALTER extra DROP DEFAULT
VACUUM FULL app.tickets
ALTER TABLE app.tickets DROP extra

== replace_a_column_by_its_like
ALTER TABLE app.boards DROP is_open, ADD is_open bool DEFAULT true

== write_to_other_catalogs
CREATE TEMP TABLE passing (id int) ON COMMIT DROP; ANALYZE app.tickets, app.members
