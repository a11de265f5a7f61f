-- A leader's verdict that the slot has too many transactions to skip. See `stuck.rs`.

-- The commit at which it gave up. A restore takes this back with the slot, and any crash recovery resets it.
CREATE UNLOGGED SEQUENCE IF NOT EXISTS @name@.given_up;

-- The leader still holds the slot, so whoever next finds that free finds the verdict too.
CREATE OR REPLACE FUNCTION @name@.give_up_slot(slot text, walsender int, at_commit int8) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM @name@.require_slot(slot, walsender);
  PERFORM setval('@name@.given_up', at_commit);
END $$;

-- Returns whether it dropped the slot. If that is in use, it raises an error and the verdict stands.
CREATE OR REPLACE FUNCTION @name@.drop_given_up_slot(slot text) RETURNS bool LANGUAGE plpgsql AS $$
DECLARE
  at_commit int8 := (SELECT last_value FROM @name@.given_up WHERE is_called);
  is_dropped bool;
BEGIN
  IF at_commit IS NULL THEN RETURN false; END IF;
  -- A value beyond the WAL's end was set by restoring another server's dump.
  PERFORM pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = slot AND database = current_database()
    AND confirmed_flush_lsn - '0/0' <= at_commit AND at_commit <= @name@.head();
  is_dropped := FOUND;
  PERFORM setval('@name@.given_up', 1, false);
  RETURN is_dropped;
END $$;
