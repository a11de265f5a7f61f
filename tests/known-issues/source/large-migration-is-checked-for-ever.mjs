// Without event triggers, one statement examines every table that a migration touched, and the engine gives it 10 s. If
// it needs longer, it is cancelled, nothing of it is kept, and each reconnect starts it again, so no change is ever
// delivered again. It costs about 7 ms for a table of 30 columns, so migrating some 1,500 tenants' tables at once (or
// while the engine is down) does it. To get there with fewer tables, these have many columns of a long enum, and one
// label is added. That is a stall without end, and breaks promise 4.
import fs from 'node:fs';
import { Postgres, sleep, until } from '../lib.mjs';
import { BEAT, agrees, broken, engine, follow, ownedDatabase, verdict } from './common.mjs';

const TABLES = 200,
  list = (count, item) => Array.from({ length: count }, (_, i) => item(i)).join(', ');
const postgres = new Postgres(),
  db = await ownedDatabase(postgres, `${BEAT} CREATE TYPE zone AS ENUM (${list(600, (i) => `'z${i}'`)})`);
for (let i = 0; i < TABLES; i++)
  await db.query(`CREATE TABLE t${i} (id int PRIMARY KEY, ${list(20, (k) => `c${k} zone`)})`);
const node = await engine(postgres.url('app', 'owner')),
  client = await follow(node, { table: 'beat' });
let next = 0;
await Promise.all(
  [0, 1, 2, 3, 4, 5].map(async () => {
    while (next < TABLES) {
      const table = `t${next++}`;
      if (
        !(await until(async () => (await node.shape({ table, columns: 'id', where: 'id = 1' })).status === 200, 60000))
      )
        broken(`${table} cannot be synced`);
    }
  }),
);
const deliversAfter = async (migration, ms) => {
  await db.query(migration);
  await db.query('UPDATE beat SET n = n + 1');
  return agrees(db, client, ms);
};

await sleep(3000);
if (!(await deliversAfter('ALTER TABLE t0 ADD x int', 20000))) broken('the control, a migration of one table, failed');
const timeouts = () => fs.readFileSync(node.log, 'utf8').split('ingest stopped, and will try again').length - 1;
verdict(
  !(await deliversAfter(`ALTER TYPE zone ADD VALUE 'new'`, 45000)) &&
    `another table's client got nothing for 45 s after a label was added, in which ingest gave up and began again ${timeouts()} times`,
);
