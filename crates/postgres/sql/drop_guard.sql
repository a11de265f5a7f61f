DROP MATERIALIZED VIEW IF EXISTS @name@_pg_upgrade.guard;
DROP ROUTINE IF EXISTS @name@_pg_upgrade.mend();
DROP SCHEMA IF EXISTS @name@_pg_upgrade;
