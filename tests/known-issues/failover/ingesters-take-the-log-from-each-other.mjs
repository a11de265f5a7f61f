// Two standbys are promoted to timelines with the same number, and one of two ingesters cannot reach the first of them.
// Each ingester then takes the saved log from the other, without end: there is a new epoch about every second, so
// clients do nothing but refetch. That breaks promises 3 and 4. One of the ingesters should give way. It needs Postgres
// 17 or 18. CONTROL=1 cuts no link.
import fs from 'node:fs';
import { Postgres, Node, env, nats, port, sleep } from '../lib.mjs';
import { SLOT_SYNC, Proxy, Shape, caughtUp, ctl, need, sql, standbyOf, verdict } from './replicas.mjs';

const NAME = 'ingesters-take-the-log-from-each-other';

const primary = new Postgres(SLOT_SYNC);
await primary.database(
  'app',
  `CREATE TABLE notes (id int PRIMARY KEY, body text); INSERT INTO notes VALUES (1, 'old')`,
);
const east = await standbyOf(primary),
  west = await standbyOf(primary),
  bus = nats(1),
  westToEast = new Proxy(east.port);
const start = (name, hosts) =>
  new Node(name, `postgres://admin@${hosts.map((pg) => `127.0.0.1:${pg.port}`)}/app`, [
    '--nats',
    bus.url,
    '--replay-bytes',
    '64MiB',
    '--peer-listen',
    `127.0.0.1:${port()}`,
  ]);
const nodes = [start('east', [primary, east, west]), start('west', [primary, westToEast, west])];
for (const node of nodes) await need('the cluster starts', () => node.healthy());
const client = new Shape({ table: 'notes' });
await need('a first sync', () => client.reach(nodes[0]));
for (const standby of [east, west]) await caughtUp(standby, primary);
await ctl(primary, '-m', 'immediate', 'stop');
if (!env.CONTROL) westToEast.cut();
for (const standby of [east, west]) {
  await ctl(standby, 'promote');
  await sql(standby, `UPDATE notes SET body = 'port ${standby.port}'`, 'app');
}

await sleep(15000);
const epochs = () =>
  nodes.reduce((sum, node) => sum + fs.readFileSync(node.log, 'utf8').split('began a new epoch').length - 1, 0);
const before = epochs();
for (const end = Date.now() + 20000; Date.now() < end; await sleep(50)) await client.step(nodes[0]);
const began = epochs() - before;
verdict(
  NAME,
  began > 1 &&
    `from 15 s to 35 s after the promotions, ${began} more epochs began, and one client refetched ${client.refetches.length} times. The cluster should have settled on one primary`,
);
