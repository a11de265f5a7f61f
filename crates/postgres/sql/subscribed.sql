-- The tables that a subscription writes to, with each partition's root in its place.
SELECT to_json(ARRAY(SELECT DISTINCT coalesce(pg_partition_root(srrelid)::oid, srrelid)::int8 FROM pg_subscription_rel))
