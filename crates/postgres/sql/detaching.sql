-- DETACH PARTITION CONCURRENTLY marks the partition's link as *pending* in a first transaction, waits for those that use the
-- table, and removes the link in a second. If it is interrupted, the link stays pending until somebody finalizes it.
--
-- The table loses the partition's rows at the first, and so leaves. It may join again at once. The partition is then still one
-- of its `members`, so that every change to the link is found as for any other. But reads and the stream both leave it out.

-- A member's `detached_by` is the transaction that had made its link pending when the table joined.
-- A root's `refreshed_by` is the one that has made walsenders forget such members. See `refresh_walsenders`.
ALTER TABLE @name@.followed ADD IF NOT EXISTS detached_by xid, ADD IF NOT EXISTS refreshed_by xid8;

CREATE OR REPLACE FUNCTION @name@.pending_links(root oid) RETURNS TABLE (child oid, parent oid, made xid) LANGUAGE plpgsql STABLE AS $$
DECLARE
  members oid[] := @name@.members(root);
BEGIN
  IF cardinality(members) = 1 THEN RETURN; END IF;
  RETURN QUERY SELECT inhrelid, inhparent, xmin FROM pg_inherits WHERE inhdetachpending AND inhrelid = ANY (members) AND inhrelid <> root;
END $$;

-- The members that are not behind a pending link. Postgres does not publish the others, and refuses to alter some of them.
CREATE OR REPLACE FUNCTION @name@.attached_members(root oid) RETURNS oid[] LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN ARRAY(SELECT unnest(@name@.members(root)) EXCEPT SELECT unnest(@name@.members(child)) FROM @name@.pending_links(root) ORDER BY 1);
END $$;

-- The table of which the relation is a member. pg_partition_root stops at a pending link.
CREATE OR REPLACE FUNCTION @name@.root_beyond_pending_links(relation oid) RETURNS oid LANGUAGE plpgsql STABLE AS $$
DECLARE
  top oid := pg_partition_root(relation);
BEGIN
  RETURN coalesce((SELECT @name@.root_beyond_pending_links(inhparent) FROM pg_inherits WHERE inhrelid = top AND inhdetachpending), top);
END $$;

-- Whether a detach has begun since the first step of the table's join.
CREATE OR REPLACE FUNCTION @name@.is_detaching(root oid) RETURNS bool LANGUAGE sql STABLE AS $$
  SELECT EXISTS (SELECT FROM @name@.pending_links(root) link
    WHERE NOT EXISTS (SELECT FROM @name@.followed WHERE member = link.child AND detached_by = link.made))
$$;

-- A walsender that reads a `crashing_publication` crashes when it looks for the root of a partition whose link is pending. Any
-- table's join can make it forget the root that it knew, and look again.
CREATE OR REPLACE FUNCTION @name@.must_await_detach() RETURNS bool LANGUAGE sql STABLE AS $$
  SELECT EXISTS (SELECT FROM pg_publication WHERE puballtables AND pubviaroot) AND @name@.crashing_publication() IS NOT NULL
    AND EXISTS (SELECT FROM pg_inherits WHERE inhdetachpending)
$$;

-- A walsender remembers under which table it publishes each partition, and a link that becomes pending does not make it forget.
-- It would go on sending the partition's changes as the table's, with nothing to tell them by. This makes it forget every
-- relation when it decodes this transaction, and leaves things as they were. Postgres 15 does that at a change to the tables
-- of any publication, and 18 only at a change to a schema. Neither locks the partition, which the detach may hold or wait for.
--
-- It would remember again if it then decoded a write from before the link was pending, so a join first waits for such writers.
-- And it may already have streamed part of a later transaction as the table's, so the join then waits for writers once more.
CREATE OR REPLACE FUNCTION @name@.refresh_walsenders() RETURNS void LANGUAGE plpgsql SECURITY DEFINER
SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  -- The first command's lock on our table makes two joins take turns at the last.
  PERFORM @name@.run_without_triggers(ARRAY[
    'ALTER PUBLICATION @name@_facts ADD TABLE @name@.withdrawn', 'ALTER PUBLICATION @name@_facts DROP TABLE @name@.withdrawn',
    (SELECT format('GRANT USAGE ON SCHEMA @name@ TO %s', nspowner::regrole) FROM pg_namespace WHERE nspname = '@name@')]);
END $$;
