-- How catalog events reach the log. Any role can write a logical message, and some can read every secret that could
-- sign one. So an event is a row of the table `facts`, which only the engine can write. The row is inserted and
-- deleted at once, and the stream carries the insert.

CREATE TABLE IF NOT EXISTS @name@.facts (history text, message text NOT NULL);
ALTER TABLE @name@.facts ALTER message TYPE text;
-- If a publication FOR ALL TABLES takes this table in, deleting from it needs a replica identity.
ALTER TABLE @name@.facts REPLICA IDENTITY FULL;
-- Every read writes here, and would have to wait for a vacuum that truncates the table.
ALTER TABLE @name@.facts SET (vacuum_truncate = off);

-- A value that changes whenever the publication of catalog events is altered. It is NULL unless that carries them
-- all.
CREATE OR REPLACE FUNCTION @name@.events_publication_version() RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT concat_ws(' ', p.xmin, r.oid) FROM pg_publication p JOIN pg_publication_rel r ON r.prpubid = p.oid
    WHERE pubname = '@name@_facts' AND pubinsert AND prrelid = '@name@.facts'::regclass
      AND prqual IS NULL AND prattrs IS NULL);
END $$;

-- Events have a publication of their own, so that they can still report damage to the publication of the tables.
DO $$ BEGIN
  IF @name@.events_publication_version() IS NULL THEN
    DROP PUBLICATION IF EXISTS @name@_facts;
    CREATE PUBLICATION @name@_facts FOR TABLE @name@.facts WITH (publish = 'insert');
  END IF;
END $$;
-- Early builds read the version here, and would otherwise install their own scripts again.
UPDATE @name@.settings SET version = @version@;

-- Writes a `message::Message` to the log. The decoder ignores it unless `history` is the current secret, or NULL.
-- Deleting the row by a sequential scan would make SERIALIZABLE transactions conflict.
CREATE OR REPLACE FUNCTION @name@.emit_in(history text, message json) RETURNS void LANGUAGE plpgsql
SET enable_seqscan = off AS $$
DECLARE
  place tid;
BEGIN
  INSERT INTO @name@.facts VALUES (history, message) RETURNING ctid INTO place;
  DELETE FROM @name@.facts WHERE ctid = place;
END $$;

-- Makes Postgres stream this transaction, by an event that says nothing. Returns a position that is not after its commit.
CREATE OR REPLACE FUNCTION @name@.write_watermark() RETURNS int8 LANGUAGE plpgsql AS $$
BEGIN
  PERFORM @name@.emit_in(NULL, 'null');
  RETURN pg_current_wal_insert_lsn() - '0/0';
END $$;

CREATE OR REPLACE FUNCTION @name@.emit(message json) RETURNS void LANGUAGE sql AS $$
  SELECT @name@.emit_in((SELECT secret FROM @name@.settings), message)
$$;

CREATE OR REPLACE FUNCTION @name@.emit_event(kind text, detail json) RETURNS void LANGUAGE sql AS $$
  SELECT @name@.emit(json_build_object('Fact', json_build_object(kind, detail)))
$$;

-- Makes the table `leaving` leave, or else every table but those `kept`. It needs no lock and no current snapshot.
-- The engine's clock is a table to the decoder, and no migration affects it.
CREATE OR REPLACE FUNCTION @name@.record_departure(leaving oid, kept oid[] DEFAULT NULL) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM @name@.put_in_doubt(leaving) WHERE CASE WHEN leaving IS NULL THEN false
    -- Such a transaction has not looked for an unannounced migration, which the departure would hide.
    WHEN @name@.has_avoided_followed() OR @name@.has_own_failure() THEN true
    ELSE NOT @name@.release_all(leaving) END;
  INSERT INTO @name@.lapses VALUES (leaving, kept);
  PERFORM @name@.emit_in(NULL, CASE WHEN kept IS NULL
    THEN json_build_object('Fact', json_build_object('Left', leaving::int8))
    ELSE json_build_object('Only', kept::int8[] || @clock@::int8) END);
END $$;
