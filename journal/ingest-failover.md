# Ingest failover: one slot handed over, or a slot each

**The problem.** Deliveries must resume within 2 s of the ingest leader being killed, and 5 s of it being paused.

**Options.** Both were built. Readers drop overlap and every append is a compare-and-swap, so two ingesters can write one
log at once. "A slot each" is therefore just two leaders, with nothing to fail over. It is `OWN_SLOTS=1` in the benchmark at `555b4ad`.

`cargo bench -p sv-jetstream --bench failover`: Postgres 18 without fsync, three NATS servers, 5,000 single-row commits/s
for 20 s, and the fault at 12 s. Three runs of each, on a machine with a load average of 80–120 on 32 cores.

| | one slot | a slot each |
|---|--:|--:|
| worst delay from commit to reader, killed | 0.21, 0.23, 0.63 s | 0.03, 0.11, 0.16 s |
| the same, paused | 2.95, 3.14, 3.16 s | 0.03, 0.14, 0.23 s |
| walsender CPU on the source | 0.14–0.15 core | 0.34–0.37 core |
| WAL unconfirmed 9 s after the fault | 0 | 16 MB, and nobody to confirm it |

**Chosen: one slot.** It meets both targets. A slot each hides a pause altogether, but more than doubles the cost of the
system's tightest resource on somebody's primary, and sends every batch twice. Worse, a dead ingester's slot pins WAL until
something drops it. A failure of ours should not be able to fill the source's disk.

**What failed.** The first paused run took **11.7 s**, though every test on an idle database passed. One
`pg_terminate_backend` does not end a walsender whose socket is full. The likely reason is that it blocks again, sending
its last error to a client that is not reading. Repeating the signal ends it (`5e1428d`), and there is now a test that fills the socket first.

**Who may evict.** The first idea was to evict after some seconds without a batch. But a new leader has nothing to publish until its
walsender has reread its WAL and the source has proved itself, so two ingesters could evict each other for ever. This was
reasoned and never built. Instead the slot's holder sends a pulse of its own, four times a second, and:

- silence is counted in polls, so that a standby that was itself paused does not blame the leader;
- a standby must reach the saved log before it evicts, so an outage of NATS evicts nobody;
- it pulses just before evicting, which starts the other standbys' wait again;
- an ingester whose log is empty never evicts, since the slot is probably another installation's.
