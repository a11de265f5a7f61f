-- What teams do to Postgres every week. The campaign draws from these as it does from its other faults.
--
-- An operation begins with `==` and its name. After the name can come:
--   refetch=…   who may be told to refetch, by docs/postgres.md: `all`, the readers of a table, or the users of
--               some columns. Otherwise nobody may.
--   delay=…     how many seconds later than usual a change may arrive, or `any`. Otherwise none.
--   since=…     the first major version of Postgres that has the command.
--   superuser   it makes a table anew, which a role that owns nothing would have to be given again.
--
-- Each line is one transaction, and an indented line continues it. A write is open across each. `{n}` is a number
-- that is new each time. At `\wait` the episode's time passes and its other faults are done. What follows it puts
-- the schema back, so that the operations can come in any order. `Step` in mod.rs explains the other `\` commands.

-- Rails

== rails_add_column refetch=app.tickets.extra
ALTER TABLE "app"."tickets" ADD "extra" character varying DEFAULT 'none' NOT NULL
\wait
ALTER TABLE "app"."tickets" DROP COLUMN "extra"

== rails_update_all_then_add_column refetch=app.tickets.extra
UPDATE app.tickets SET title = 'backfilled {n}'; ALTER TABLE app.tickets ADD extra integer DEFAULT 0
\wait
ALTER TABLE app.tickets DROP COLUMN extra

== rails_rename_column refetch=app.tickets.title
ALTER TABLE app.tickets RENAME COLUMN title TO heading
\wait
ALTER TABLE app.tickets RENAME COLUMN heading TO title

== rails_rename_table refetch=app.members superuser
ALTER TABLE app.members RENAME TO memberships
\wait
ALTER TABLE app.memberships RENAME TO members

== rails_rename_enum_value refetch=app.tickets.status,app.tickets.stages,app.events.kind
ALTER TYPE app.status RENAME VALUE 'done' TO 'closed'
\wait
ALTER TYPE app.status RENAME VALUE 'closed' TO 'done'

== rails_rename_enum_value_of_a_permission refetch=app.members.role
ALTER TYPE app.role RENAME VALUE 'viewer' TO 'reader'
\wait
ALTER TYPE app.role RENAME VALUE 'reader' TO 'viewer'

== rails_rename_enum refetch=app.members.role
ALTER TYPE app.role RENAME TO rank
\wait
ALTER TYPE app.rank RENAME TO role

== rails_add_enum_value
ALTER TYPE app.status ADD VALUE IF NOT EXISTS 'parked_{n}'

== rails_add_enum_value_to_an_ordered_enum refetch=app.members.role
ALTER TYPE app.role ADD VALUE 'guest_{n}' BEFORE 'editor'

== rails_add_index_concurrently
CREATE INDEX CONCURRENTLY index_tickets_on_board ON app.tickets (board, status)
\wait
DROP INDEX CONCURRENTLY app.index_tickets_on_board

== rails_add_foreign_key
ALTER TABLE app.tickets ADD CONSTRAINT fk_rails FOREIGN KEY (board) REFERENCES app.boards (board_id) NOT VALID
ALTER TABLE app.tickets VALIDATE CONSTRAINT fk_rails
\wait
ALTER TABLE app.tickets DROP CONSTRAINT fk_rails

== rails_change_column_null refetch=app.tickets.board
ALTER TABLE app.tickets ADD CONSTRAINT board_null CHECK (board IS NOT NULL) NOT VALID
ALTER TABLE app.tickets VALIDATE CONSTRAINT board_null
ALTER TABLE app.tickets ALTER COLUMN board SET NOT NULL; ALTER TABLE app.tickets DROP CONSTRAINT board_null
\wait
ALTER TABLE app.tickets ALTER COLUMN board DROP NOT NULL

== rails_change_column_default
ALTER TABLE app.tickets ALTER COLUMN tag SET DEFAULT 'new'; COMMENT ON COLUMN app.tickets.tag IS 'comment {n}'
\wait
ALTER TABLE app.tickets ALTER COLUMN tag DROP DEFAULT

-- Django

== django_add_field refetch=app.members.is_muted
ALTER TABLE app.members ADD COLUMN is_muted boolean DEFAULT false NOT NULL;
  ALTER TABLE app.members ALTER COLUMN is_muted DROP DEFAULT
\wait
ALTER TABLE app.members DROP COLUMN is_muted CASCADE

== django_alter_field refetch=app.tickets.estimate
ALTER TABLE app.tickets ALTER COLUMN estimate TYPE numeric(10, 2) USING estimate::numeric(10, 2)
\wait
ALTER TABLE app.tickets ALTER COLUMN estimate TYPE integer USING estimate::integer

== django_alter_max_length refetch=app.tickets.tag
ALTER TABLE app.tickets ALTER COLUMN tag TYPE varchar(200)
\wait
ALTER TABLE app.tickets ALTER COLUMN tag TYPE varchar(20)

== django_big_auto_field refetch=app.boards
ALTER TABLE app.boards ALTER COLUMN board_id TYPE bigint USING board_id::bigint
\wait
ALTER TABLE app.boards ALTER COLUMN board_id TYPE integer USING board_id::integer

== django_unique_together
ALTER TABLE app.tickets ADD CONSTRAINT tickets_uniq UNIQUE (board, code)
\wait
SET CONSTRAINTS ALL IMMEDIATE; ALTER TABLE app.tickets DROP CONSTRAINT tickets_uniq

== django_move_primary_key refetch=app.tickets
ALTER TABLE app.tickets DROP CONSTRAINT tickets_pkey; ALTER TABLE app.tickets ADD CONSTRAINT tickets_pkey PRIMARY KEY (code)
\wait
ALTER TABLE app.tickets DROP CONSTRAINT tickets_pkey; ALTER TABLE app.tickets ADD CONSTRAINT tickets_pkey PRIMARY KEY (id)

== django_create_models_in_serializable_transactions
\create_tables_serializably

-- Prisma

== prisma_remove_enum_value refetch=app.tickets.status,app.tickets.stages,app.events.kind
CREATE TYPE app.status_new AS ENUM ('todo', 'doing', 'done');
  ALTER TABLE app.tickets ALTER COLUMN status TYPE app.status_new USING (status::text::app.status_new);
  ALTER TABLE app.tickets ALTER COLUMN stages TYPE app.status_new[] USING (stages::text::app.status_new[]);
  ALTER TABLE app.events ALTER COLUMN kind TYPE app.status_new USING (kind::text::app.status_new);
  ALTER TYPE app.status RENAME TO status_old; ALTER TYPE app.status_new RENAME TO status; DROP TYPE app.status_old

== prisma_drop_and_add_column refetch=app.tickets.summary
ALTER TABLE app.tickets DROP COLUMN summary, ADD COLUMN summary TEXT

== prisma_change_compound_id refetch=app.members
ALTER TABLE app.members DROP CONSTRAINT members_pkey, ADD CONSTRAINT members_pkey PRIMARY KEY (member_board, member)
\wait
ALTER TABLE app.members DROP CONSTRAINT members_pkey, ADD CONSTRAINT members_pkey PRIMARY KEY (member, member_board)

== prisma_shadow_schema
CREATE SCHEMA shadow; CREATE TYPE shadow.status AS ENUM ('done', 'doing', 'todo');
  CREATE TABLE shadow.tickets (id int PRIMARY KEY, status shadow.status)
\wait
DROP SCHEMA shadow CASCADE

-- Flyway, whose migrations are written by hand

== flyway_swap_columns refetch=app.tickets.title,app.tickets.summary
ALTER TABLE app.tickets RENAME title TO swap; ALTER TABLE app.tickets RENAME summary TO title;
  ALTER TABLE app.tickets RENAME swap TO summary
\wait
ALTER TABLE app.tickets RENAME title TO swap; ALTER TABLE app.tickets RENAME summary TO title;
  ALTER TABLE app.tickets RENAME swap TO summary

== flyway_swap_enum_values refetch=app.members.role
ALTER TYPE app.role RENAME VALUE 'admin' TO 'swap'; ALTER TYPE app.role RENAME VALUE 'editor' TO 'admin';
  ALTER TYPE app.role RENAME VALUE 'swap' TO 'editor'
\wait
ALTER TYPE app.role RENAME VALUE 'admin' TO 'swap'; ALTER TYPE app.role RENAME VALUE 'editor' TO 'admin';
  ALTER TYPE app.role RENAME VALUE 'swap' TO 'editor'

== flyway_replace_column refetch=app.tickets.estimate
ALTER TABLE app.tickets ADD estimate_new int
UPDATE app.tickets SET estimate_new = estimate + 1
\wait
ALTER TABLE app.tickets DROP estimate; ALTER TABLE app.tickets RENAME estimate_new TO estimate

== flyway_drop_attribute refetch=app.tickets.seat
ALTER TYPE app.place DROP ATTRIBUTE desk
\wait
ALTER TYPE app.place ADD ATTRIBUTE desk int

== flyway_swap_tables refetch=app.boards superuser
CREATE TABLE attic.boards (board_id int PRIMARY KEY, is_open bool)
\wait
LOCK app.boards; INSERT INTO attic.boards SELECT board_id, NOT is_open FROM app.boards;
  DROP TABLE app.boards; ALTER TABLE attic.boards SET SCHEMA app

== flyway_primary_key_using_index refetch=app.tickets
CREATE UNIQUE INDEX CONCURRENTLY tickets_new_key ON app.tickets (id)
\wait
ALTER TABLE app.tickets DROP CONSTRAINT tickets_pkey, ADD CONSTRAINT tickets_pkey PRIMARY KEY USING INDEX tickets_new_key

== flyway_drop_primary_key_and_add_it_later refetch=app.members superuser
ALTER TABLE app.members DROP CONSTRAINT members_pkey
\wait
ALTER TABLE app.members ADD CONSTRAINT members_pkey PRIMARY KEY (member, member_board)

== flyway_grants_and_triggers
CREATE ROLE analyst_{n}; GRANT USAGE ON SCHEMA app TO analyst_{n}; GRANT SELECT ON ALL TABLES IN SCHEMA app TO analyst_{n}
CREATE TRIGGER quiet BEFORE UPDATE ON app.tickets FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()
\wait
DROP TRIGGER quiet ON app.tickets; DROP OWNED BY analyst_{n}; DROP ROLE analyst_{n}

-- Maintenance

== vacuum_full_and_reindex
VACUUM FULL app.tickets
REINDEX TABLE CONCURRENTLY app.members
\wait
CLUSTER app.members USING members_pkey
VACUUM (FREEZE, ANALYZE) app.tickets, app.events

-- Other indexes and statistics may give queries other access paths, and no client may notice.
== indexes_go_and_come_back
DROP INDEX CONCURRENTLY documents_author
DROP INDEX documents_due, documents_tags; ALTER TABLE documents ALTER tenant SET (n_distinct = -1); ANALYZE documents
\new_clients
\wait
CREATE INDEX CONCURRENTLY documents_author ON documents (tenant, author)
CREATE INDEX documents_due ON documents (due); CREATE INDEX documents_tags ON documents USING gin (tags);
  ALTER TABLE documents ALTER tenant RESET (n_distinct); ANALYZE documents

== backfill
\backfill

== partitions_add
CREATE TABLE app.events_{n} PARTITION OF app.events FOR VALUES FROM ({n}) TO ({n} + 1)
CREATE TABLE attic.events_{n} (LIKE app.events INCLUDING ALL)
\wait
ALTER TABLE app.events ATTACH PARTITION attic.events_{n} FOR VALUES FROM (-{n}) TO (1 - {n})

== partitions_detach_and_attach refetch=app.events
ALTER TABLE app.events DETACH PARTITION app.events_1; ALTER TABLE app.events_1 SET SCHEMA attic
UPDATE attic.events_1 SET event_board = 5 - event_board
\wait
ALTER TABLE attic.events_1 SET SCHEMA app; ALTER TABLE app.events ATTACH PARTITION app.events_1 FOR VALUES FROM (10) TO (20)

-- No note can be taken inside this command, so its partition has no rows.
== partitions_detach_concurrently refetch=app.events
CREATE TABLE attic.events_{n} PARTITION OF app.events FOR VALUES FROM ({n}) TO ({n} + 1)
\wait
ALTER TABLE app.events DETACH PARTITION attic.events_{n} CONCURRENTLY
DROP TABLE attic.events_{n}

== partitions_drop_and_truncate refetch=app.events
DROP TABLE app.events_0
CREATE TABLE app.events_0 PARTITION OF app.events FOR VALUES FROM (0) TO (10)
\wait
TRUNCATE app.events_2

-- Dumps and restores. Those of the application's tables are written out, so that a note can follow each statement.

== dump_into_a_copy
\shell createdb copy && pg_dump --exclude-table-data=tasks | psql copy
\wait
\shell psql copy -c 'CREATE INDEX copied ON app.tickets (board)' -c 'DROP INDEX CONCURRENTLY app.copied' && dropdb copy

== restore_data_only refetch=app.members
CREATE TABLE attic.dumped AS TABLE app.members
\wait
ALTER TABLE app.members DISABLE TRIGGER ALL
TRUNCATE app.members; INSERT INTO app.members TABLE attic.dumped
ALTER TABLE app.members ENABLE TRIGGER ALL; DROP TABLE attic.dumped

== restore_clean refetch=app.boards superuser
CREATE TABLE attic.dumped AS TABLE app.boards
ALTER TABLE ONLY app.boards DROP CONSTRAINT boards_pkey
DROP TABLE app.boards
\wait
CREATE TABLE app.boards (board_id int NOT NULL, is_open bool); ALTER TABLE ONLY app.boards REPLICA IDENTITY FULL
INSERT INTO app.boards TABLE attic.dumped; DROP TABLE attic.dumped
ALTER TABLE ONLY app.boards ADD CONSTRAINT boards_pkey PRIMARY KEY (board_id)

== restore_data_of_the_engine refetch=all delay=any
\attempt pg_dump --data-only --disable-triggers -n sharedview > dump && psql < dump

== restore_clean_schema_of_the_engine refetch=all delay=any superuser
\shell pg_dump -Fc --exclude-table-data=tasks > dump
\wait
\attempt pg_restore --list dump | grep sharedview > list && pg_restore --clean --use-list list -d postgres dump

-- Settings. They stay for the rest of the round, since the engine must work with them and not only outlast them.

== role_timeouts delay=1
ALTER ROLE sync_engine SET statement_timeout = '50ms'; ALTER ROLE sync_engine SET lock_timeout = '10ms';
  ALTER ROLE sync_engine SET idle_in_transaction_session_timeout = '50ms';
  ALTER ROLE sync_engine SET idle_session_timeout = '500ms'
\reconnect
\wait
\new_clients
\backfill

== role_transaction_timeout delay=1 since=17
ALTER ROLE sync_engine IN DATABASE postgres SET transaction_timeout = '50ms'
\reconnect
\wait
\new_clients
\backfill

== role_output_styles delay=1
ALTER ROLE sync_engine SET DateStyle = 'German'; ALTER ROLE sync_engine SET TimeZone = 'Asia/Kathmandu';
  ALTER ROLE sync_engine SET IntervalStyle = sql_standard; ALTER ROLE sync_engine SET extra_float_digits = -5;
  ALTER ROLE sync_engine SET bytea_output = escape; ALTER ROLE sync_engine SET client_encoding = 'LATIN1';
  ALTER ROLE sync_engine SET standard_conforming_strings = off; ALTER ROLE sync_engine SET search_path = app
\reconnect

== role_transaction_defaults delay=1
ALTER ROLE sync_engine SET default_transaction_isolation = serializable;
  ALTER ROLE sync_engine SET default_transaction_read_only = on; ALTER ROLE sync_engine SET work_mem = '64kB'
\reconnect
\new_clients

-- Credentials

== rotate_password delay=any
ALTER ROLE sync_engine PASSWORD 'password_{n}'
\reconnect
\expect_alarm
\wait
\restart_ingesters password_{n}

== rotate_password_while_connected delay=any
ALTER ROLE sync_engine PASSWORD 'password_{n}'
\end_idle_sessions
\new_clients
\wait
\restart_ingesters password_{n}

== password_expires delay=any
ALTER ROLE sync_engine VALID UNTIL '2001-01-01'
\end_idle_sessions
\new_clients
\wait
ALTER ROLE sync_engine VALID UNTIL 'infinity'

== hba_rejects_the_engine delay=any
\hba reject
\end_idle_sessions
\new_clients
SELECT pg_sleep(1)
\reconnect
\expect_alarm
\wait
\hba scram-sha-256

-- NATS

== purge_the_saved_log refetch=all delay=any
\purge_log
\wait
\restart_serve_node
