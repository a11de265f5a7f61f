// A window's first sync, and a page of catch-up, throw their work away once they have taken a --lease, and start again
// from nothing. If one needs longer, because its filter rejects most of a large group, its client gets 503 for ever,
// and never a 409, while health is 200 and a plain first sync of the same rows works. It breaks promises 3 and 4. The
// lease is 0.5 s here so that the table can be small; at the default of 20 s a window needs about 4 million rows
// (ROWS=4000000 LEASE=20).
import { Node, Postgres, env, sleep } from '../lib.mjs';

const name = 'long-read-is-restarted-for-ever';
const ROWS = Number(env.ROWS ?? 2000000),
  LEASE = Number(env.LEASE ?? 0.5),
  REFUSALS = Number(env.REFUSALS ?? 4);
const setUp = (what) => {
  console.log(`set-up failed: ${what}`);
  process.exit(2);
};

const pg = new Postgres();
const db = await pg.database(
  'app',
  `
  CREATE TABLE tasks (id int PRIMARY KEY, project_id int, rank int, archived bool);
  CREATE TABLE members (user_id int, project_id int, PRIMARY KEY (user_id, project_id));
  INSERT INTO tasks SELECT g, 1, g, g > 5 FROM generate_series(1, ${ROWS}) g; CREATE INDEX ON tasks (project_id);
  INSERT INTO members VALUES (0, 1); ANALYZE`,
);
const node = new Node('node', pg.url('app'), ['--lease', `${1000 * LEASE}ms`]);
if (!(await node.healthy())) setUp(node.tail());

// Follows a shape until it is up to date with 5 rows, or has been refused too often. A 409 is a right answer.
async function follow(client, mostRefusals, wanted = 5) {
  const began = Date.now();
  let rows = 0,
    refusals = 0,
    last;
  while (refusals < mostRefusals && Date.now() - began < 60000 + 10000 * LEASE) {
    const r = await node.shape(client, 60000 + 5000 * LEASE).catch((error) => ({ status: 0, text: String(error) }));
    if (r.status === 409) {
      client = { ...client, offset: '-1', handle: r.headers.get('electric-handle') };
      rows = 0;
      continue;
    }
    if (r.status !== 200) {
      refusals++;
      last = `${r.status} ${r.text}`;
      await sleep(200);
      continue;
    }
    client = { ...client, handle: r.headers.get('electric-handle'), offset: r.headers.get('electric-offset') };
    rows += JSON.parse(r.text).filter((message) => message.key).length;
    if (r.headers.get('electric-up-to-date') && rows === wanted) return { client };
  }
  return { stuck: `got ${last} ${refusals} times in ${Math.round((Date.now() - began) / 1000)} s` };
}

const tasksOf = (user) => ({
  table: 'tasks',
  where: `NOT archived AND project_id IN (SELECT project_id FROM members WHERE user_id = ${user})`,
});

// The control. It also puts the rows in the store, so that nothing below waits for Postgres.
const plain = await follow(tasksOf(0), 30);
if (plain.stuck) setUp(`a plain first sync ${plain.stuck}`);

const problems = [];
const newcomer = await follow(tasksOf(1), 30, 0);
if (newcomer.stuck) setUp(`an empty first sync ${newcomer.stuck}`);
if (!env.ONLY_WINDOW) {
  await db.query('INSERT INTO members VALUES (1, 1)');
  await sleep(500);
  // After a restart the move is read by catch-up, as it is for any client that was away or whose live move took a
  // lease.
  await node.kill('SIGTERM');
  node.start();
  if (!(await node.healthy())) setUp(node.tail());
  const resumed = await follow(newcomer.client, REFUSALS);
  if (resumed.stuck) problems.push(`a client that resumes across joining the project ${resumed.stuck}`);
}
const window = await follow({ ...tasksOf(0), order_by: 'rank DESC', limit: 50 }, REFUSALS);
if (window.stuck) problems.push(`the first sync of a window ${window.stuck}`);

const health = (await node.get('/v1/health')).status;
console.log(
  problems.length
    ? `FAIL ${name}: ${problems.join('; ')}; health was ${health}; each should get the 5 rows that a plain first sync gets`
    : `ok ${name}`,
);
process.exit(problems.length ? 1 : 0);
