-- What a new leader needs in order to tell whether a restore has undone commits that were broadcast. A restore takes
-- these objects back with everything else, so they always describe the history that Postgres has now.

-- Each `sv_ports::IncarnationStart` that the slot has yet to pass, and how far the WAL had come when it was noted.
CREATE TABLE IF NOT EXISTS @name@.lives (after int8 PRIMARY KEY, life int8 NOT NULL, epoch text NOT NULL, noted int8 NOT NULL);

-- `vouched` is the broadcast limit, which is how far a leader may have broadcast, and `vouched_run` is the start time
-- of the server on which it was set. Setting an unlogged sequence writes no WAL and waits for no disk, so it can be
-- done before every batch. The values outlive a leader and a clean shutdown, and any crash recovery resets them.
CREATE UNLOGGED SEQUENCE IF NOT EXISTS @name@.vouched;
CREATE UNLOGGED SEQUENCE IF NOT EXISTS @name@.vouched_run;

CREATE OR REPLACE FUNCTION @name@.server_start_time() RETURNS int8 LANGUAGE sql AS $$
  SELECT (extract(epoch FROM pg_postmaster_start_time()) * 1000000)::int8
$$;

-- The last position that is complete. It is one before the end of the flushed WAL, where the next record will start,
-- since that record may be a commit.
CREATE OR REPLACE FUNCTION @name@.head() RETURNS int8 LANGUAGE sql AS $$
  SELECT (pg_current_wal_flush_lsn() - '0/0')::int8 - 1
$$;

-- Every transaction that has committed did so before this position, and every other will at or after it.
CREATE OR REPLACE FUNCTION @name@.wal_end() RETURNS int8 LANGUAGE sql AS $$
  SELECT (pg_current_wal_insert_lsn() - '0/0')::int8
$$;

CREATE OR REPLACE FUNCTION @name@.own_slot(OUT restart_lsn pg_lsn, OUT catalog_xmin xid) RETURNS SETOF record LANGUAGE sql AS $$
  SELECT restart_lsn, catalog_xmin FROM pg_replication_slots WHERE slot_name = '@name@_' || datoid AND database = current_database()
$$;

-- Raises an error unless the walsender has the slot, as on a server that is not the one being followed.
CREATE OR REPLACE FUNCTION @name@.require_slot(slot text, walsender int) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM FROM pg_get_replication_slots() WHERE slot_name = slot AND active_pid = walsender;
  IF NOT FOUND THEN RAISE object_in_use; END IF;
END $$;

-- This is the last that Postgres hears of a batch before its broadcast.
CREATE OR REPLACE FUNCTION @name@.raise_broadcast_limit(slot text, walsender int) RETURNS int8 LANGUAGE plpgsql AS $$
BEGIN
  PERFORM @name@.require_slot(slot, walsender);
  RETURN setval('@name@.vouched', @name@.head());
END $$;

-- A leader locks `lives` before it tests that it has the slot, so this waits for every call of a former one that can still
-- succeed. It only watches: any lock that conflicts with theirs would also wait for a transaction that has run ANALYZE.
CREATE OR REPLACE FUNCTION @name@.await_former_leaders() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  deadline timestamptz := clock_timestamp() + nullif(current_setting('lock_timeout')::interval, '0');
  holders text[];
BEGIN
  LOOP
    holders := ARRAY(SELECT virtualtransaction FROM pg_locks
      WHERE database = (SELECT oid FROM pg_database WHERE datname = current_database()) AND relation = '@name@.lives'::regclass
        AND mode = 'RowExclusiveLock' AND granted AND pid IS DISTINCT FROM pg_backend_pid()
        AND (holders IS NULL OR virtualtransaction = ANY (holders)));
    EXIT WHEN holders = '{}';
    IF clock_timestamp() > deadline THEN
      RAISE lock_not_available USING MESSAGE = 'a former leader still has a lock on @name@.lives';
    END IF;
    PERFORM pg_sleep(0.01);
  END LOOP;
END $$;

-- Returns `incarnations::Notes`. It waits for an incarnation that the previous leader was still beginning.
CREATE OR REPLACE FUNCTION @name@.restart_record(wanted text) RETURNS json LANGUAGE plpgsql AS $$
BEGIN
  PERFORM @name@.await_former_leaders();
  RETURN json_build_object(
    'starts', ARRAY(SELECT json_build_object('after', after, 'incarnation', life) FROM @name@.lives WHERE epoch = wanted ORDER BY after),
    'noted', (SELECT coalesce(max(noted), 0) FROM @name@.lives),
    -- A value beyond the WAL's end was set by restoring another server's dump.
    'broadcast_limit', (SELECT last_value FROM @name@.vouched WHERE is_called AND last_value <= @name@.head()),
    'is_same_run', (SELECT last_value = @name@.server_start_time() FROM @name@.vouched_run));
END $$;

-- Returns the incarnation's name, or NULL if the slot has been lost. The clock is in the name only because a machine
-- that is put back with its memory may draw the same random numbers again.
CREATE OR REPLACE FUNCTION @name@.begin_incarnation(slot text, walsender int, of_epoch text, follows int8) RETURNS int8
LANGUAGE plpgsql AS $$
DECLARE
  name int8 := hashtextextended(gen_random_uuid() || clock_timestamp()::text, 0) & 9223372036854775807;
  forgotten int8;
BEGIN
  LOCK @name@.lives IN ROW EXCLUSIVE MODE;
  SELECT restart_lsn - '0/0' - 1 INTO forgotten FROM pg_replication_slots WHERE slot_name = slot AND active_pid = walsender;
  IF NOT FOUND THEN RETURN NULL; END IF;
  DELETE FROM @name@.lives WHERE noted < forgotten OR after = follows;
  INSERT INTO @name@.lives VALUES (follows, name, of_epoch, @name@.head());
  RETURN name;
END $$;

-- Keeps a `sv_ports::ReplicatedTime` in `facts`, where the decoder takes it for another history's event, and forgets those that
-- the slot has passed. A transaction beyond the WAL's end is one that a restore has undone. The slot will rely on this commit.
CREATE OR REPLACE FUNCTION @name@.keep_time(slot text, walsender int, kept json) RETURNS bool LANGUAGE plpgsql AS $$
BEGIN
  PERFORM @name@.require_slot(slot, walsender);
  DELETE FROM @name@.facts WHERE CASE WHEN history = 'times' THEN (message::json #>> '{sent,position}')::int8
    < (SELECT confirmed_flush_lsn - '0/0' FROM pg_replication_slots WHERE slot_name = slot) END;
  INSERT INTO @name@.facts SELECT 'times', kept WHERE (kept #>> '{sent,position}')::int8 <= @name@.head();
  RETURN FOUND;
END $$;
