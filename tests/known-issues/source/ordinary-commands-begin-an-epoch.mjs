// With the event triggers installed and on, some ordinary commands are taken for a migration that bypassed them, so
// every client of every table refetches. postgres.md says that this takes a superuser, and that after a grant nobody
// refetches, and after a TRUNCATE or overlapping migrations only that table's clients do. guarantees.md counts any
// other refetch as a violation of promise 3.
import { Postgres, sleep } from '../lib.mjs';
import { BEAT, agrees, broken, engine, follow, refetches, verdict } from './common.mjs';

const postgres = new Postgres(),
  db = await postgres.database(
    'app',
    `${BEAT} CREATE ROLE editor;
  CREATE TYPE status AS ENUM ('open'); CREATE TYPE size AS (width int);
  CREATE TABLE task (id int PRIMARY KEY, n int); CREATE TABLE picture (id int PRIMARY KEY, size size)`,
  ),
  other = await postgres.connect('app');
const node = await engine(postgres.url('app')),
  client = await follow(node, { table: 'beat' });
const sync = (table) => node.shape({ table }, 15000);

const CASES = {
  'the control': async () => {
    await db.query('GRANT UPDATE (id) ON task TO editor');
    await sleep(2500);
    await db.query('TRUNCATE task');
  },
  'a grant on a column, and then TRUNCATE': () => db.query('GRANT UPDATE (n) ON task TO editor; TRUNCATE task'),
  'a new enum label that is open while a column of that enum is added': async () => {
    await other.query(`BEGIN; ALTER TYPE status ADD VALUE 'done'`);
    await db.query('ALTER TABLE task ADD status status');
    await other.query('COMMIT');
  },
  'a change to a composite that is open while its table is first asked for': async () => {
    await other.query('BEGIN; ALTER TYPE size ADD ATTRIBUTE height int');
    await Promise.race([sync('picture').catch(() => {}), sleep(2000)]);
    await other.query('COMMIT');
  },
  'a temporary table that inherits from a followed one': async () => {
    await other.query('CREATE TEMP TABLE scratch () INHERITS (task)');
    await sleep(500);
    await other.query('DROP TABLE scratch');
  },
};
const disturbing = [];
for (const [name, run] of Object.entries(CASES)) {
  if ((await sync('task')).status !== 200) broken('task cannot be synced');
  await sleep(1500);
  const before = refetches(client).length;
  await run();
  await sleep(2000);
  await db.query('UPDATE beat SET n = n + 1');
  if (!(await agrees(db, client, 20000))) verdict(`nothing was delivered for 20 s after ${name}`);
  if (refetches(client).length > before)
    name === 'the control' ? broken('the control refetched') : disturbing.push(name);
}
verdict(disturbing.length && `a client of an unrelated table had to refetch after: ${disturbing.join('; ')}`);
