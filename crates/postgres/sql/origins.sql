-- Whether a replicated transaction can have written rows to all the tables in $1. Only a subscription's origin has a name
-- that begins with "pg_", and it writes only to its own tables, unless a trigger fires for it.
WITH subscribed AS (SELECT coalesce(pg_partition_root(srrelid)::oid, srrelid) FROM pg_subscription_rel)
SELECT to_json(EXISTS (TABLE pg_replication_origin) AND (
  EXISTS (SELECT FROM pg_replication_origin WHERE NOT starts_with(roname, 'pg_'))
  OR EXISTS (SELECT FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid
    WHERE tgenabled IN ('A', 'R') AND pronamespace <> '@name@'::regnamespace
      AND coalesce(pg_partition_root(tgrelid)::oid, tgrelid) IN (TABLE subscribed))
  OR NOT EXISTS (SELECT coalesce(pg_partition_root(written)::oid, written) FROM unnest($1::oid[]) written EXCEPT TABLE subscribed)))
