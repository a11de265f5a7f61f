// pglite-sync saves the last `lsn` that it applied, and after a restart of the application applies nothing below it,
// even after a 409. The engine sends Postgres's own LSN, which goes back at a restore or a move to another server. So
// PGlite keeps the lost rows, misses every new change, and says isUpToDate. That is a silently wrong subset (promise
// 3), with the set-up of docs/compatibility.md.
import { execFileSync } from 'node:child_process';
import { Node, Postgres, sleep, until } from '../lib.mjs';
import { libraries, need, verdict } from './support.mjs';

const [{ PGlite }, { electricSync }] = await libraries('@electric-sql/pglite', '@electric-sql/pglite-sync');

const pg = new Postgres();
let db = await pg.database(
  'app',
  `CREATE TABLE tasks (id int PRIMARY KEY, title text); INSERT INTO tasks VALUES (1, 'in the backup')`,
);
const node = new Node('node', pg.url('app'));
need(await node.healthy(), node.tail());
pg.stop('fast');
execFileSync('cp', ['-a', pg.data, `${pg.data}.backup`]);
pg.start();
db = await pg.connect('app');
await db.query(
  `CREATE TABLE busy AS SELECT generate_series(1, 200000); INSERT INTO tasks VALUES (2, 'lost by the restore')`,
); // A day's WAL.

const statuses = [];

async function fetchClient(...request) {
  const response = await fetch(...request);
  statuses.push(response.status);
  return new Response(await response.arrayBuffer(), response);
}

const local = await PGlite.create({ extensions: { electric: electricSync() } });
const follow = async (table) => {
  await local.exec(`CREATE TABLE IF NOT EXISTS ${table} (id int PRIMARY KEY, title text)`);
  return local.electric.syncShapeToTable({
    shape: { url: `http://127.0.0.1:${node.port}/v1/shape`, params: { table: 'tasks' }, fetchClient },
    table,
    primaryKey: ['id'],
    shapeKey: table,
  });
};
const ids = async (table) =>
  (await local.query(`SELECT id FROM ${table} ORDER BY id`)).rows.map((row) => row.id).join();
const first = await follow('tasks');
need(await until(async () => (await ids('tasks')) === '1,2', 30000), 'the first sync');
await sleep(300);
first.unsubscribe(); // The user closes the application.

pg.stop('fast');
execFileSync('rm', ['-r', pg.data]);
execFileSync('mv', [`${pg.data}.backup`, pg.data]);
pg.start();
db = await pg.connect('app');
await db.query(`INSERT INTO tasks VALUES (3, 'after the restore')`);
need(
  await until(async () => (await node.shape({ table: 'tasks' })).text.includes('after the restore'), 30000),
  'the engine did not recover',
);

statuses.length = 0;
const second = await follow('tasks');
await follow('control');
await sleep(1500);
await db.query(`INSERT INTO tasks VALUES (4, 'live')`);
need(await until(async () => (await ids('control')) === '1,3,4', 15000), 'a new subscription is wrong too');
const isRight = await until(async () => (await ids('tasks')) === '1,3,4', 15000);
verdict([
  !isRight &&
    `15 s after ${statuses.includes(409) ? 'its 409' : 'it resumed'} PGlite has the rows ${await ids('tasks')}, with isUpToDate ${second.isUpToDate}. Postgres has 1,3,4`,
]);
