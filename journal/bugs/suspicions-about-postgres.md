# Five suspicions about the `postgres` crate

## How it showed

They came from reading, and had no script.

| suspicion | outcome | test |
|---|---|---|
| A long jsonb path gives `format()` over 100 arguments, and a 503 for good. | Postgres did refuse such a read. The arguments are now one array. | `reads_and_the_stream_print_alike` in `rows.rs` |
| The stream waits for the pool when it asks how a savepoint ended, so busy reads delay everybody. | True. It now asks on the stream's own connection. | `a_transaction_with_savepoints_does_not_wait_for_a_reads_connection` in `silences.rs` |
| `ALTER TYPE` fails while `uninstall` runs. | True. Its trigger waited for the engine's tables, and then found its functions gone. The event triggers are now dropped in a transaction before the rest. | `a_command_succeeds_while_the_engine_is_uninstalled` in `bystanders.rs` |
| Two statements that prepare a read have no timeout. | [The watch on silent reads](silent-reads-of-postgres.md) covers them. | |
| `CATALOG_LOCKED` may stick. | By reading, it cannot. The call that set it clears it when it succeeds, and any other outcome ends the session. | |

## Cost

An `uninstall` that Postgres refuses, because something depends on the schema, has already dropped the event triggers, as it has the slot.
