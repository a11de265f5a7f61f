// A node of another cluster, with its own NATS, is restarted with production's database URL. Its saved log is of
// another database, but it still takes the silence on its own NATS for a dead leader, ends production's walsender and
// keeps the slot. Production stops serving. docs/operations.md says that a second engine with the same --name stands
// by, as the control does, whose log is empty.
import { Node, Postgres, nats, port, sleep } from '../lib.mjs';
import { need, verdict } from './support.mjs';

const pg = new Postgres(),
  SCHEMA = 'CREATE TABLE tasks (id int PRIMARY KEY)';
await pg.database('production', SCHEMA);
await pg.database('staging', SCHEMA);
const member = (name, database) =>
  new Node(name, pg.url(database), ['--nats', nats(1).url, '--peer-listen', `127.0.0.1:${port()}`]);
const production = new Node('production', pg.url('production')),
  staging = member('staging', 'staging');
need((await production.healthy()) && (await staging.healthy()), 'the engines did not start');
const first = await production.shape({ table: 'tasks' });
const resume = async () =>
  (
    await production.shape({
      table: 'tasks',
      handle: first.headers.get('electric-handle'),
      offset: first.headers.get('electric-offset'),
    })
  ).status;

const control = member('control', 'production');
await sleep(10000);
need(
  (await resume()) === 200 && (await production.get('/v1/health')).status === 200,
  'the control disturbed production too',
);
await control.kill();

await staging.kill();
staging.args[staging.args.indexOf(pg.url('staging'))] = pg.url('production');
staging.start();
await sleep(25000);
const [during, health] = [await resume(), JSON.parse((await production.get('/v1/health')).text).status];
await staging.kill();
await production.healthy();
const after = await resume();
verdict([
  (during !== 200 || after !== 200) &&
    `25 s later production's health is '${health}' and its client gets ${during}, and ${after} once the other node is stopped. It should have been left alone`,
]);
