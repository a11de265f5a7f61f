// A move needs one small group that is not resident. If another client's large first sync happens to be reading that
// group too, the move joins that fill and waits for all of it, and so does every later change to the live client's
// shape. Nothing has failed and no table is locked, so this breaks promise 4 (2 s). The control is the same move, at
// the same moment, for a group that the first sync does not read.
import { Postgres, Node, Client, rng, until } from '../lib.mjs';

const name = 'move-waits-for-anothers-first-sync',
  PROJECTS = 500,
  TASKS = 1500000;
const end = (code, text) => {
  console.log(text);
  process.exit(code);
};
process.on('uncaughtException', (error) => end(2, `set-up failed: ${error.stack}`));

// User 0 sees 500 large projects and the small project 0. Users 1 and 2 see nothing yet.
const pg = new Postgres(),
  db = await pg.database(
    'app',
    `
  CREATE TABLE member (usr int, project int, PRIMARY KEY (usr, project));
  CREATE TABLE task (id int NOT NULL, project int, title text);
  INSERT INTO task SELECT i, 1 + i / ${TASKS / PROJECTS}, repeat(md5(i::text), 6) FROM generate_series(0, ${TASKS - 1}) i;
  INSERT INTO task VALUES (-1, 0, 'small'), (-2, 5002, 'small');
  INSERT INTO task SELECT -i, 10000 + i, 'other' FROM generate_series(3, 20000) i;
  ALTER TABLE task ADD PRIMARY KEY (id); CREATE INDEX ON task (project);
  INSERT INTO member SELECT 0, p FROM generate_series(0, ${PROJECTS}) p; ANALYZE`,
  );
const node = new Node('node', pg.url('app'));
if (!(await node.healthy())) end(2, node.tail());
const shape = (user) => ({ table: 'task', where: `project IN (SELECT project FROM member WHERE usr = ${user})` });
// They run on plans of their own, so that neither waits for the other's rows in the serve role.
const victim = new Client({ ...shape(1) }, [node], { random: rng(1) }),
  control = new Client({ table: 'task', where: `${shape(2).where} AND title <> ''` }, [node], { random: rng(2) });
if (!(await until(() => victim.since && control.since, 20000))) end(2, 'the live clients did not start');

const began = Date.now(),
  large = node.shape(shape(0), 100000).then(
    () => Date.now() - began,
    () => Infinity,
  );
const filling = () =>
  db.one(
    `SELECT count(*) FROM pg_stat_activity WHERE backend_type = 'client backend' AND pid <> pg_backend_pid() AND state = 'active' AND now() - query_start > '200 ms'`,
  );
if (!(await until(async () => (await filling()) > 0, 10000, 20))) end(2, 'the large first sync did not begin');
const delay = async (client, row) => {
  await db.query(`INSERT INTO member VALUES (${row})`);
  const committed = Date.now();
  return [until(() => client.rows.size === 1, 90000, 5).then(() => Date.now() - committed)];
};
const [[first], [second]] = [await delay(control, '2, 5002'), await delay(victim, '1, 0')];
const [controlMs, victimMs, largeMs] = await Promise.all([first, second, large]);
if (controlMs > 1500) end(2, `the machine is too busy: the control took ${controlMs} ms`);
if (victimMs > 2000)
  end(
    1,
    `FAIL ${name}: a move of one row reached a live client after ${victimMs} ms, when another user's first sync got its first page (${largeMs} ms). The control's move took ${controlMs} ms`,
  );
end(0, `ok ${name} (${victimMs} ms, while the first sync took ${largeMs} ms)`);
