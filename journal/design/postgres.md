# The engine and Postgres in detail

This entry has the mechanisms and rare cases behind [the manual's page](../../docs/postgres.md). [Migrations](migrations.md) have their own.

## Connecting

`postgres://user:password@host:5432/database?sslmode=verify-full&sslrootcert=/path/root.crt`

These parts of the URL mean what they do in libpq: `sslmode`, `sslrootcert` (a PEM file, or `system`), `channel_binding=require`, `require_auth`, `ssl=true`, `options`, and a `host` that is the directory of a Unix socket.
A parameter that only tunes a client, such as `connect_timeout` or `application_name`, is ignored. [Any other](../../crates/postgres/src/client/parameters.rs) is refused, since it may ask for security that the engine cannot give.
The `PG…` environment variables fill in what the URL leaves out. The URL may list [several hosts](#several-hosts), and the engine then finds the primary among them.

**TLS and passwords.** The default `sslmode`, `prefer`, encrypts the connection but does not authenticate the server. With `verify-full`, the host must be among the certificate's subject alternative names.
The same is true of any mode that trusts the system's certificate authorities. The engine reads `sslrootcert` again for each connection, so you can replace the file without a restart.
It sends the password by SCRAM or MD5, whichever the server asks for and `require_auth` allows. It sends it in clear text, as LDAP and IAM tokens need, only to a Unix socket, a loopback address or a server whose certificate it has verified.
Client certificates and Kerberos are not supported.

If Postgres starts to refuse new connections, for example after a change of password or at a connection limit, the engine keeps working with the connections that it has. Its [health check](../../docs/operations.md#health) shows a warning.

**Session settings.** The engine's sessions override [the settings](../../crates/postgres/src/client/settings.rs) that could end them or change what they read, whether those were set on the server, the database or the role.
They are every timeout (including `transaction_timeout`), the output formats, and the planner's use of indexes. Tuning such as `work_mem` is left to you. The one exception is `logical_decoding_work_mem`, which is at most 1 MB
for the engine's own walsender.

**How many connections.**

| who | connections |
|---|---|
| the leader | One replication connection, two that watch the catalog and the slot, and a pool of at most `--read-connections` for reading rows. Every 5 s it opens one more for a moment, to see whether the host name has moved. Under load it may open another for a moment, to [keep the slot's WAL short](#restarts-failover-and-standbys). |
| each standby ingester | One. |
| every ingester, if the URL has several hosts | One more to each host. |
| the leader, after Postgres has crashed | A second replication connection, for a moment, to [find where in the WAL the crash was](log.md#restores). Leave room for it in `max_wal_senders`. |

Three eighths of the pool are reserved for moves, which are the reads that a change to a subquery's result makes necessary. At most a quarter of the pool may run table scans. A first sync that looks rows up by a column with no index counts as a scan.

**The network.** A walsender sends three packets for each small commit, unless the receiver's TCP window is closed. So for some seconds after the stream has been 60 ms behind, the engine keeps its receive window slightly too narrow, which makes
Postgres [send many commits at once](../walsender.md#one-window-for-every-distance). That adds about 3 ms of latency, or 10 ms if the round trip is 10 ms. It needs Linux 5.15 on the ingester's host, and no tuning there.

**Avoid BBR congestion control on Postgres's host.** BBR sends almost nothing for 200 ms in every 10 s. That makes changes up to 100 ms late if the round trip is 1 ms, and up to 250 ms late if it is 10 ms.

## Replica identity

A table gets back the replica identity that it had, even one `USING INDEX`:

| when | how soon |
|---|---|
| A publication would make its updates fail, by leaving out a column. | In the migration's own transaction, with a warning. Without event triggers, within a second or so. |
| You drop it from the publication, detach it, or make it [unfit to sync](../../docs/postgres.md#tables-that-are-refused). | Within a second or so. The engine waits 10 ms for the table's lock, and tries again later. |
| You run `uninstall`. | One table at a time, each with a `lock_timeout` of 500 ms. |

If the index has gone, or an earlier release kept no record, the table gets `DEFAULT`, or a unique index if only that suits your publications' row filters.
In the last two cases `FULL` stays while another engine syncs the table, or while one of your publications needs more than the former identity, as for a row filter that you added meanwhile.
The engine cannot tell that another program, such as Electric or Debezium, has come to rely on `FULL`. To keep it, run `DROP TRIGGER sharedview_replica_identity` on the table.

In the first case, `ALTER TABLE` would lock readers out until your migration commits, which could deadlock. So if a superuser installed the triggers, they update the table's rows in `pg_class` and `pg_index` directly, under a `SHARE UPDATE EXCLUSIVE` lock.
If the database has a logical slot of yours, or from Postgres 16 any standby, they take `SHARE ROW EXCLUSIVE`, and the table's writers wait for your commit. Otherwise an update that overlapped it could reach your subscribers without its old key.
A standby counts while it is connected or has a physical slot, so give one that you decode from a slot.

## Tables that are refused

The engine refuses to sync these, and each error says what to change:

- A table with no primary key [or unique index in its place](../../docs/postgres.md#tables-that-are-refused), or whose primary key is invalid, as after `ALTER TABLE ONLY`, or has [a type that cannot be synced](../../docs/queries.md), such as `regclass`.
- A table whose [deferrable primary key](#deferrable-primary-keys) has duplicates or is not being checked, or whose key has a composite type that has lost an attribute, which can make two keys equal.
- A table that depends on a temporary type, function or collation. Postgres would drop the column or its default when that session ends, and fire no trigger.
- A table that is unlogged, whose access method is not `heap`, or that has 1,600 columns.
- Views, materialised views, foreign tables and system tables.
- A table whose rows are kept elsewhere, even while it is empty: a TimescaleDB hypertable or chunk, or a table that Citus manages. If a followed table becomes one, its clients get a 409 and then a 400.
- On Postgres 19, a table that the engine's publication excepts, if you made that `FOR ALL TABLES EXCEPT (…)`. The same goes for a later exception.
- Before Postgres 19, a partitioned table, if the database has a publication `FOR ALL TABLES` that is the engine's or has `publish_via_partition_root`. Under that option a write to a partition that is being detached concurrently [crashes Postgres](../bugs/pending-partition-crashes-postgres.md).
  So the engine turns it off in its own such publication, and beside anybody else's it begins to follow no table while a detach is pending.
- A partitioned table with a deferrable primary key, if there are no event triggers. Its new partitions would have no replica identity, and could not be updated.
- A partition. Sync the partitioned table at its root, with a `where` clause.
- A parent table in plain inheritance. Sync each child.
- A table whose row-level security applies to the engine's role. The policies would filter the engine's reads, but not the replication stream. If the role bypasses row-level security, the table
  syncs, and **the policies do not apply to clients**.
- A table that another publication publishes with a column list or, on Postgres 18, without its generated columns. With `REPLICA IDENTITY FULL`, Postgres
  would refuse updates and deletes on such a table. If a table gets into this state later, the engine stops following it and [puts its identity back](../../docs/postgres.md#replica-identity).
  If there are no event triggers, or they cannot lock the table within a second, its updates fail until the engine has done so.
- On Postgres 18, a table with a virtual generated column, because publishing its whole rows would make updates of the table fail. Before 18, Postgres does not stream generated
  columns at all. The table then syncs, but a query cannot use those columns.

### Tables with no primary key

The oldest unique index on `NOT NULL` columns serves as the key, as in the join tables of Rails and Prisma. It must not be partial, deferrable or on an expression, and the table must not be partitioned.
The table's clients refetch after any change to that index or its columns, even `REINDEX CONCURRENTLY` or a rename.

### Deferrable primary keys

Postgres checks a `DEFERRABLE` key in a trigger, so the key can get duplicates while that trigger does not fire. The engine follows such a table only while it knows that there are none:

- **It scans the table's keys before following it.** The first clients of a large table get a 503 until the scan ends. So they do while there are duplicates, and the engine logs a query that lists those.
- **An insert or an update under `session_replication_role = replica` makes the table's clients refetch,** after another scan. The engine learns of it from its trigger `sharedview_unchecked`, which fires only under that setting.
  A logical replication subscriber writes in that way, so if its table is written more often than it can be scanned, its clients get a 503. **Give such a table a key that is not deferrable.**
- **Its clients get a 503 while Postgres's trigger is disabled,** as by `DISABLE TRIGGER ALL`. They refetch after any change to either trigger, and after `REINDEX CONCURRENTLY` of the key.

A migration of such a table, and any migration at `REPEATABLE READ` or above, waits while the engine is in the last step of beginning to follow such a table or a partitioned one. Each command waits for at most about a second.

The engine's role must own the table, or the table must have been admitted. A dump of that table alone names the trigger's function, as a partition's does.

## Values that cause trouble

- **A change that Postgres cannot stream.** Either its old and new rows come to 1 GB as text, or they hold bytes that cannot be converted to UTF-8. The engine skips the rest of that transaction.
  The clients of that table refetch, and so do those of any table that the transaction wrote to afterwards. If one of those is a partition or is not synced, so do the clients of all partitioned tables.
  Shapes that read such a row get a 503 until you fix the row, and the fix is skipped in the same way. A change that is rolled back costs no refetch.
  Every client waits while Postgres decodes its recent WAL again for each skipped transaction. So once it has spent 5 s on a backlog of over ten, the engine replaces the slot, and **every client refetches**.
  Skipping takes a spare replication slot, two spare walsenders and permission for physical replication, for a few seconds. `doctor` checks the first two. Without them the engine replaces the slot, and **every client refetches**.
  It does so too if the rest of the transaction migrates a synced table or truncates any, or if a table that it wrote to is rewritten or dropped before the engine gets there.
  A value that is too deep for the walsender's stack is never skipped. So the engine gives its walsenders up to 3.5 times `max_stack_depth`, but never more than three quarters of the kernel's limit less 512 kB. That is usually 5.5 MB, which is enough for any `jsonpath` or `ltxtquery` that can be written with the default.
  Unless its role is a superuser, that takes `GRANT SET ON PARAMETER max_stack_depth TO <role>`, which the doctor's SQL includes. Revoke it before you drop the role. A provider's administrator cannot grant it, and you should then limit the length of those values if they come from users. Always limit that of a `tsquery` in an array or a composite.
- **A column name, type name, partition name or enum label that cannot be converted to UTF-8.** A table that has one, or is given one by a migration, is refused with a 400.
- **A stream that fails three times at the same place,** for a reason in the WAL itself. Examples are a label that was deleted from `pg_enum` while rows
  still had it, and WAL files that were deleted by hand. The engine replaces the slot in this case too. If the reason is a lack of memory or disk, a lock or a timeout, it waits and tries again instead.
  If you made the engine's publication `FOR ALL TABLES`, three crashes of Postgres count too, since [its walsender can be the cause](../bugs/pending-partition-crashes-postgres.md).
- **A change of over 512 MiB, in a cluster.** A client that must read it from the store is told to refetch. A first sync gets the row.
- **`money` columns.** They are printed in the `lc_monetary` that a new session of the engine's role gets. If you change that setting, the engine notices within a second or so, and
  **every client refetches**. Until then the engine keeps using the old locale, as any open session would, so no client holds a mixture of the two. `C`, `POSIX` and `en_US` count as the same locale.

## Dumps and restores

| what you do | outcome |
|---|---|
| `pg_dump`, as the owner of the database, a superuser or a member of `pg_read_all_data` | It works. Any other role needs `--exclude-schema=sharedview`, or `SELECT` on that schema. |
| A data-only restore | The engine's own tables ignore the dump's rows. Clients receive your rows as ordinary changes. |
| A data-only restore with `--disable-triggers`, or emptying the engine's tables | The engine resets its tables, and every client refetches. The restore can report a duplicate key in those tables, so give it `--exclude-schema=sharedview`. |
| `pg_restore --clean` | The engine waits until `pg_restore` has finished, and repairs what is left of its schema. Every client refetches. |
| A restore with `--clean` through `psql`, or as several runs of `pg_restore` | The engine cannot tell that a restore is under way. It installs whatever is missing, so the restore reports objects that already exist. Stop the engine first. |
| A restore into another database | The copy has the engine's triggers, which make no command fail. An engine that connects to the copy begins a new history there. `sharedview uninstall` removes the triggers. |
| A restore on another server | The dump has grants to the tables' reader roles, as it does to any other role. Restore the output of `pg_dumpall --roles-only` first, or use `--no-privileges`. |

The engine checks its own schema when it connects, and every second afterwards. With any role it can repair the schema's rows, privileges and sequences, and `doctor` lists the same problems.
Upgrading the schema, or replacing one that has lost a function or a table, takes the rights of the schema's owner. If the engine's role owns nothing, the engine waits until you have run the doctor's SQL again.

## Restarts, failover and standbys

| event | outcome |
|---|---|
| Postgres restarts or crashes, or the connection is lost or is silent for 5 s | The stream resumes, and nobody refetches. After a restart, clients reconnect to get [a new handle](../../docs/protocol.md#handles-and-offsets). |
| The slot is dropped, invalidated or made again with `two_phase`, or the publication or the schema is dropped | The engine creates them again, and clients refetch. |
| A standby is promoted | From Postgres 17, [nobody refetches](../../docs/postgres.md#promoting-a-standby) if the standby has the slot and all the WAL that the engine was sent. Otherwise a new epoch begins, and clients refetch. |
| A backup is restored | A new epoch begins, and clients refetch. If the lost commits are [remembered by some clients but by no node](log.md#restores), only those clients refetch. |

**A new leader.** Its walsender must read some WAL again before it sends anything: 15 to 30 s of it, if Postgres is left to itself. The engine keeps that to a few tens of megabytes, or to a few seconds of a heavier load.
It calls `pg_log_standby_snapshot` if it can. That takes Postgres 16, and a superuser or `GRANT EXECUTE ON FUNCTION pg_log_standby_snapshot TO <role>`. Revoke that before you drop the role.
Otherwise it needs three free replication slots. After each 16 MB of WAL, and at most once a second, it then takes one of them and a connection for a moment. You may see that slot as `sharedview_restart_point`.

**Synchronous standbys.** Postgres streams a commit that is waiting for a synchronous standby before it makes that commit visible to any session. Clients receive the commit at once, and the engine's reads allow for
it. If clients must never see a commit that a failover could lose, Postgres has to hold the stream back. [`synchronized_standby_slots`](../../docs/postgres.md#promoting-a-standby) makes it do so.

The engine itself holds the stream back until such a commit is visible only if the commit may be a migration. With [notices](migrations.md#how-the-engine-learns-of-a-migration), that means a commit that wrote to a catalog. With polling, it means any commit while a partitioned table is followed.

The engine's own commits do not wait for any standby. The engine refuses to start if `synchronous_standby_names` contains `*`, because Postgres
would count the engine as a standby. Some commits would then be confirmed with no copy anywhere, and others would wait for ever.

## Large transactions

Postgres streams a transaction of over 1 MB while it is still in progress, and the ingester keeps it in a temporary file under `--data-dir`. No client sees any of it before it commits. Aborts, savepoints,
prepared transactions, migrations inside the transaction and a change of ingester all have the same result as for a small transaction. [The journal](../streaming.md) explains how.

- **One that rolls a savepoint back** makes the ingester reconnect with streaming off for ten minutes, if it is open across a migration, a table's first use or a change of leader. Postgres does not report every rollback, so anybody's rollback since it began can count. Later commits then wait while Postgres decodes it again. That avoids [a bug of Postgres](../bugs/block-cut-short-forgets-a-migration.md), and nobody refetches.
- **If the stream fails on a transaction that is still open,** Postgres sends large transactions only at their commit until that one has ended.
- **Rows of tables that nobody syncs** delay other commits only if Postgres writes them faster than one walsender can read them.
- **Rows of synced tables** are sorted and delivered at the commit. Later commits wait behind them, for up to 0.1 s for each 100,000 narrow rows on a quiet engine, and for 0.5 s [under Kestrel's load](../streaming.md#under-kestrels-load). To keep every delivery within 2 s, commit a backfill
  every 250,000 rows or every 50 MB, whichever comes first.
- If `pg_stat_replication` shows `sent_lsn` falling behind while the walsender uses a whole core, the walsender is the bottleneck. Postgres decodes a slot in a single process, which [keeps up with about one session](../streaming.md#where-the-walsender-is-the-limit)
  that updates a synced table at full speed. So backfill from one session, pause between the batches, and make staging tables `UNLOGGED`.

Open transactions may take 16 GiB of the ingester's disk in total, and sorting one needs about as much space again as the transaction itself. At that bound, or if the disk is full, the ingester logs "cannot keep the transactions" and reconnects with
the streaming of open transactions switched off. Nothing is lost, and nobody refetches. But each large transaction stalls every client while Postgres decodes it, until the slot is past those that were open and the ingester reconnects. If Postgres's own disk cannot hold one, [the slot is replaced](../bugs/restart-during-a-backfill-fills-postgress-disk-for-ever.md).

## Wide rows

`REPLICA IDENTITY FULL` makes Postgres write the whole old row to its WAL for every update and delete, including TOASTed values. If a row has a counter and a 100 KB document, each update of the counter then writes 100 KB,
which is several hundred times what it wrote before. The engine cannot avoid that. `sharedview doctor` estimates this cost for each table from the statistics, and warns above 10 KB a row. The remedy is to move the wide column to a table of its own.

The engine's own log costs less than the WAL does ([the journal](../wide-rows.md) says why):

- **A wide column that no query uses is omitted** from the engine's log and from its store, once the column's values of 1 KB or more have added up to 4 MB. To benefit, list the `columns` of every shape on such a table.
- **If a query selects, filters on or orders by an omitted column,** the engine first starts to log the column again, which takes one commit. Nobody refetches, but the store reads that table's resident rows from Postgres again.
- **A serve node asks the leading ingester before it first uses a column,** since it may be behind the log and not know of an omission. The answer holds for a quarter of `--retention`, and is renewed while the column is in use. If the node cannot reach the leader, a query for which it has no answer waits, and then gets a 503.
- **A column counts as used** for 1.25 times `--retention` after its last subscription ends, so that a client that is away can resume. When an ingester becomes the leader, it counts every column that it inherits as used at that moment.
- **A wide value that is in use** is logged once, and not twice, by an update that does not change it. The store's history still has it twice.

At 2,000 updates a second beside a 10 KB value, other clients waited at most 25 ms. Beside a 100 KB value they waited up to 0.3 s. If that value is in use, the log must save 200 MB a second, and when it could not, they waited for seconds.

## What the engine asks of Postgres

**Reading rows.** The engine reads rows only to *fill* a group, which is the set of a table's rows that have one key, such as the tasks of project 7. A fill is one statement, however many groups it reads. That statement returns the rows and its snapshot, and commits a watermark that places the snapshot in the log.
A key of an enum type takes one more statement, and so does a connection's first read of a table. Running the statement as the table's reader role costs Postgres [about 0.3 ms](../readers.md).

If a partitioned table has a default partition, Postgres plans each read twice, which adds about half to the time of a small read.
If Postgres sends nothing for a minute during a read, or for five during a scan, the engine starts the read again and allows it twice as long.

Keys are sent as bound parameters. A key that is not valid for its column's type costs a check and a retry, and then matches nothing. The metrics `sharedview_source_reads_total` and
`sharedview_source_groups_read_total` count the statements and the groups.

At most one fill at a time waits for a lock. The others fail at once and are tried again, so a locked table delays only its own clients. While the lock lasts, Postgres logs each attempt as a lock timeout, about twice a second.
Clients that catch up meanwhile take more reads, and up to twice the memory. For up to 12 s afterwards, a read of that table that takes over 250 ms may be taken for locked, and asked for again.

**Watching the catalog.** One statement each second checks the slot and the catalog, and takes about 0.1 ms for each followed table. With notices, it skips the tables unless a catalog has been written.

Each batch of commits takes a statement too. On a quiet database that is one for each commit, and there are at most 1,250 a second. At high loads there are fewer again, because batches
get longer. Checks of the catalog that find nothing take at most a quarter of a core. `log_statement = all` will log them.

`cargo bench -p sv-postgres` measures the stream, and [the journal](../walsender.md) has its results. `cargo test -p sv-postgres` runs on Postgres 15 and 19. Set
`SV_POSTGRES_VERSIONS=15,16,17,18,19` to run it on all five, and `SV_POLL_CATALOG=1` to repeat those runs with polling. Its test of `pg_upgrade` goes from Debian's Postgres, or from the one in `SV_OLD_POSTGRES`, to 18. Citus and TimescaleDB are tested only by imitations of their catalogs.

## Several hosts

Write the hosts as in libpq: `db1:5432,db2:5432`, or `?host=db1,db2&port=5432`. They share the user, the password and the TLS settings. The engine ignores `target_session_attrs`, since it always wants the primary.

Five times a second, each ingester asks every host whether it is a primary, and on which timeline. It follows **the primary on the latest timeline**. So it leaves the old primary as soon as a standby has been promoted, even if the old primary is still streaming or has fallen silent.
If you want to promote a standby only as an experiment, take it out of the URL first. `doctor`, `explain` and `uninstall` choose their host in the same way.

You can also use a single host name that is moved to the new primary, as on a managed service. The engine then learns of the promotion from its connections to the old primary, or by connecting again:

| the old primary | the engine notices |
|---|---|
| closes the connections | At once. |
| falls silent | After 5 s. |
| is waiting for the standby that was promoted | Within about 2 s. |
| goes on streaming | Within about 5 s of the name leading to the new primary. |

Once it has noticed, the engine tries to connect again every second. Each of a leader's connections checks that it has reached the same server as the replication stream.

## An old primary

| the old primary | outcome |
|---|---|
| goes on accepting writes, but holds the stream back for the standby that was promoted | Its commits reach no client, and nobody refetches. |
| goes on accepting writes, and streams them | Clients may receive those commits until an ingester reaches the new primary. Then all clients refetch. |
| comes back as a primary | The engine ignores it. If it is the only primary that the engine can reach, the engine refuses it, and the health check says why. |
| comes back as a standby | The leader drops the slot that the engine had created on it, because that slot would keep Postgres from copying the present one. Postgres tries the copy again a minute later. |

To go back to an old primary on purpose, or to a backup from an earlier timeline, make it the only host in every ingester's URL. Clients refetch if it lacks anything that they had received.
If two standbys are promoted to timelines with the same number, the engine follows the one that is first in the URL. An ingester that can reach only the other waits while that one has a leader.

## How it stays exact

The engine does not rely on any of the settings above for correctness. It treats a promotion like [a restore](log.md#restores), which may have undone any number of commits, and takes three steps:

1. **It fences off the old leader.** A slot is a lock only on its own server, so the old and the new primary could each have a leading ingester. The saved log therefore names the one server that it follows. A leader on another server, if that is [not a mere copy](../bugs/copy-takes-over-the-log.md#fix), first changes that name, by compare-and-swap,
   and from then on the old leader can save nothing. If it is cut off and cannot see that, it [stops broadcasting](log.md#when-things-fail). A node that still follows it gives a client of the new primary a 503. The other nodes refuse whatever the old leader still broadcasts from beyond the point where the timelines forked. If they have already accepted some of it, they end the epoch, and clients refetch.
2. **It proves that the new primary has everything that was broadcast.** The proof is that the new primary streams the [anchor](../../docs/architecture.md#words) again, which is the newest transaction that was broadcast. This also covers the rows that the stores have read from Postgres, because each such read
   commits a watermark, and its rows are used only after that watermark has been broadcast.
3. **It begins a new incarnation.** The old incarnation ends where the timeline history says that the new timeline branched off. A client whose offset is past that point refetches, even if no node remembers having served it.

If a large transaction was being streamed at the time, it is streamed again. It is delivered only if it had been prepared, and is then committed. If the engine was reading rows or adding a table to its publication, that attempt fails and is repeated.

[The journal](../promotions.md) has the measurements, and what else was tried.

## What is tested, and what is emulated

[`providers.rs`](../../crates/postgres/tests/source/providers.rs) makes each role on stock Postgres. It runs the doctor's SQL as that role, and then begins to follow, reads and migrates a plain and a partitioned table in three ways:
as that role without event triggers, as that role with them, and as a role that it has admitted. [`managed.rs`](../../crates/sharedview/tests/end_to_end/managed.rs) runs 57 migrations as an owner without event triggers,
and checks each client's rows and who refetched.

| | the role's attributes | it is a member of | the database's owner |
|---|---|---|---|
| RDS | `CREATEDB CREATEROLE` | `rds_superuser`, and so of `rds_replication`, `pg_monitor` and `pg_signal_backend` | the role |
| Cloud SQL | `CREATEDB CREATEROLE` | `cloudsqlsuperuser`, and so of `pg_monitor` and `pg_signal_backend` | `cloudsqlsuperuser` |
| Supabase | `CREATEDB CREATEROLE REPLICATION BYPASSRLS` | `anon`, `pg_monitor`, `pg_read_all_data` and `pg_signal_backend`. It does not own the tables in `auth`. | the role |
| Neon | `CREATEDB CREATEROLE REPLICATION BYPASSRLS` | `neon_superuser`, and so of `pg_monitor`, `pg_read_all_data` and `pg_write_all_data` | the role |

Those rights are real in the test. The providers grant the next three by modifying Postgres itself, so they are **emulated**:

| right | in the test |
|---|---|
| Making event triggers | A superuser runs those statements alone. The triggers' functions belong to the customer's role, and run with its rights. |
| Replicating as a member of `rds_replication` | Each member is given the `REPLICATION` attribute. |
| `ALTER ROLE … REPLICATION` | A superuser runs that statement. |

These are **not tested**:

- The providers' own builds, storage, proxies and failovers, and Aurora, AlloyDB and Azure. The doctor knows Azure's administrator by name.
- Whether a provider's walsender sends [the notices](migrations.md#how-the-engine-learns-of-a-migration) from which the engine infers migrations. The engine tests that each time that it connects. With no notices it reads the catalog before each batch,
  and without event triggers a migration then makes every client refetch. With notices that it does not understand, it refuses to stream.
- Supabase skips a customer's event triggers for its own roles. What those roles migrate is therefore [unannounced](migrations.md#migrations-that-no-trigger-announces), which is tested with the triggers switched off.
- Neon allows 500 roles on a branch, and the engine [makes one for each table](migrations.md#whom-the-engine-trusts) that it follows.
