-- The event triggers, which only a superuser or a provider's stand-in for one can make. They fire even
-- under session_replication_role = replica.
DROP EVENT TRIGGER IF EXISTS @name@_altered;
DROP EVENT TRIGGER IF EXISTS @name@_dropped;
DROP EVENT TRIGGER IF EXISTS @name@_rewriting;
DROP EVENT TRIGGER IF EXISTS @name@_starting;
CREATE EVENT TRIGGER @name@_altered ON ddl_command_end EXECUTE FUNCTION @name@.on_command();
CREATE EVENT TRIGGER @name@_dropped ON sql_drop EXECUTE FUNCTION @name@.on_command();
CREATE EVENT TRIGGER @name@_rewriting ON table_rewrite EXECUTE FUNCTION @name@.on_rewrite();
CREATE EVENT TRIGGER @name@_starting ON ddl_command_start EXECUTE FUNCTION @name@.on_start();
ALTER EVENT TRIGGER @name@_altered ENABLE ALWAYS;
ALTER EVENT TRIGGER @name@_dropped ENABLE ALWAYS;
ALTER EVENT TRIGGER @name@_rewriting ENABLE ALWAYS;
ALTER EVENT TRIGGER @name@_starting ENABLE ALWAYS;
