// Two standbys are promoted to timelines with the same number, the second in the URL first. docs/promotions.md says
// that the engine then follows the one that is first in the URL, as an application with the same URL does. It stays
// with the other for as long as its connection lasts, with health 200, so the application's commits reach nobody. It
// needs Postgres 17 or 18. CONTROL=1 promotes them in the other order.
import { Postgres, Node, env, sleep } from '../lib.mjs';
import { SLOT_SYNC, Shape, caughtUp, ctl, need, sql, standbyOf, verdict } from './replicas.mjs';

const NAME = 'two-standbys-promoted-to-one-timeline';

const primary = new Postgres(SLOT_SYNC);
await primary.database(
  'app',
  `CREATE TABLE notes (id int PRIMARY KEY, body text); INSERT INTO notes VALUES (1, 'old')`,
);
const first = await standbyOf(primary),
  second = await standbyOf(primary);
const node = new Node('engine', `postgres://admin@${[primary, first, second].map((pg) => `127.0.0.1:${pg.port}`)}/app`);
await need('the engine starts', () => node.healthy());
const client = new Shape({ table: 'notes' });
await need('a first sync', () => client.reach(node));
for (const standby of [first, second]) await caughtUp(standby, primary);
await ctl(primary, '-m', 'immediate', 'stop');

const [earlier, later] = env.CONTROL ? [first, second] : [second, first];
await ctl(earlier, 'promote');
await sql(earlier, `UPDATE notes SET body = 'promoted'`, 'app');
await need('the engine follows the promotion', () => client.reach(node, () => client.text.includes('promoted')));
await ctl(later, 'promote');
await sleep(1000);
await sql(first, `UPDATE notes SET body = 'on the first host'`, 'app');
await sql(second, `UPDATE notes SET body = 'on the second host'`, 'app');
const isRight = await client.reach(node, () => client.text.includes('on the first host'), 20000),
  health = await node.get('/v1/health');
verdict(
  NAME,
  !isRight &&
    health.status === 200 &&
    `after 20 s the client had ${client.text}, and health was 200 ${health.text}. It should have had the first host's row`,
);
