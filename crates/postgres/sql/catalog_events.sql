-- How catalog events reach the log. Any role can write a message there and some can read every secret, so a catalog event is a
-- row of a table that only the engine can write.

CREATE TABLE IF NOT EXISTS @name@.facts (history text, message json NOT NULL);
-- In case a publication FOR ALL TABLES takes it in.
ALTER TABLE @name@.facts REPLICA IDENTITY FULL;

-- Names the publication of catalog events as it stands, or is NULL unless it carries all of them.
CREATE OR REPLACE FUNCTION @name@.channel() RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT concat_ws(' ', p.xmin, r.oid) FROM pg_publication p JOIN pg_publication_rel r ON r.prpubid = p.oid
    WHERE pubname = '@name@_facts' AND pubinsert AND prrelid = '@name@.facts'::regclass
      AND prqual IS NULL AND prattrs IS NULL);
END $$;

-- It is apart from the tables' own, so that catalog events can still tell of damage to that one.
DO $$ BEGIN
  IF @name@.channel() IS NULL THEN
    DROP PUBLICATION IF EXISTS @name@_facts;
    CREATE PUBLICATION @name@_facts FOR TABLE @name@.facts WITH (publish = 'insert');
  END IF;
END $$;
UPDATE @name@.judged SET versions = NULL;
-- Early builds read the version here, and would otherwise install their own scripts again.
UPDATE @name@.settings SET version = @version@;

-- With no history, the message counts in any. A scan would make SERIALIZABLE transactions conflict.
CREATE OR REPLACE FUNCTION @name@.emit_in(history text, message json) RETURNS void LANGUAGE plpgsql
SET enable_seqscan = off AS $$
DECLARE
  place tid;
BEGIN
  INSERT INTO @name@.facts VALUES (history, message) RETURNING ctid INTO place;
  DELETE FROM @name@.facts WHERE ctid = place;
END $$;

CREATE OR REPLACE FUNCTION @name@.emit(message json) RETURNS void LANGUAGE sql AS $$
  SELECT @name@.emit_in((SELECT secret FROM @name@.settings), message)
$$;

CREATE OR REPLACE FUNCTION @name@.emit_fact(kind text, detail json) RETURNS void LANGUAGE sql AS $$
  SELECT @name@.emit(json_build_object('Fact', json_build_object(kind, detail)))
$$;

-- Makes a table leave, or else all but some. It needs no lock and no current snapshot.
CREATE OR REPLACE FUNCTION @name@.depart(leaving oid, kept oid[] DEFAULT NULL) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO @name@.lapses VALUES (leaving, kept);
  PERFORM set_config('@name@.departed', concat_ws(' ', current_setting('@name@.departed', true), leaving), true);
  PERFORM @name@.emit_in(NULL, CASE WHEN kept IS NULL
    THEN json_build_object('Fact', json_build_object('Left', leaving::int8))
    ELSE json_build_object('Only', kept::int8[]) END);
END $$;
