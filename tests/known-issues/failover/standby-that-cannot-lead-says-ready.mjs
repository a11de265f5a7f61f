// A second single process with a data directory of its own answers 202 as soon as it finds the slot taken, without
// checking that it could lead. docs/deployment.md says that a 202 comes "only after it has checked that it could use
// the database". A deployment therefore stops the old process, and nothing is served any more. CONTROL=1 gives it the
// first process's directory, where that check is made.
import { Postgres, Node, env, until } from '../lib.mjs';
import { need, sql, verdict } from './replicas.mjs';

const NAME = 'standby-that-cannot-lead-says-ready';

const pg = new Postgres({ shared_buffers: '32MB' });
await pg.database('app', 'CREATE TABLE notes (id int PRIMARY KEY)');
await sql(pg, 'CREATE ROLE without_replication LOGIN');
const old = new Node('old', pg.url('app'), ['--drain-notice', '0s']);
await need('the first process starts', () => old.healthy());
const next = new Node('new', pg.url('app', 'without_replication'), [], env.CONTROL ? old.data : undefined);
await need('the second process listens', () => next.get('/v1/health'));
const saidReady = await until(async () => (await next.get('/v1/health')).status === 202, 8000);
if (!saidReady) verdict(NAME, false);
await old.kill('SIGTERM');
const tookOver = await next.healthy(15000);
verdict(
  NAME,
  !tookOver &&
    `it answered 202, but once the old process had been stopped it answered ${(await next.get('/v1/health')).text.slice(0, 170)}. It should have answered 503 from the start`,
);
