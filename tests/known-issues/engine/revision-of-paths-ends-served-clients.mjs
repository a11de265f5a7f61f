// A revision of access paths moves long-polling clients to paths that cannot serve them, and they get a 400, which
// stops Electric's client for good. (1) A plain ANALYZE picks a key whose group is over --group-bytes (2 MB here) for a
// window of 3 rows. (2) Under --refuse-scans a dropped index does it. The store still has the rows of the former paths.
// It breaks promise 3, and "no client has to refetch" when statistics change (docs/queries.md). The control is the same
// client before.
import { Node, Postgres, sleep, until } from '../lib.mjs';

const name = 'revision-of-paths-ends-served-clients';
const setUp = (what) => {
  console.log(`set-up failed: ${what}`);
  process.exit(2);
};

const pg = new Postgres({ autovacuum: 'off' });
// Half of the tasks are unassigned (0), and every other assignee has one task.
const db = await pg.database(
  'app',
  `
  CREATE TABLE tasks (id int PRIMARY KEY, assignee_id int, project_id int, title text);
  CREATE INDEX ON tasks (assignee_id); CREATE INDEX ON tasks (project_id);
  INSERT INTO tasks SELECT g, g * (g % 2), g / 100, repeat('x', 50) FROM generate_series(1, 100000) g;
  CREATE TABLE notes (id int PRIMARY KEY, tags int[], title text); CREATE INDEX by_tags ON notes USING gin (tags); INSERT INTO notes VALUES (1, '{7}')`,
);
const node = new Node('node', pg.url('app'), [
  '--group-bytes',
  '2MB',
  '--refuse-scans',
  '--statistics-interval',
  '500ms',
  '--heartbeat',
  '1s',
]);
if (!(await node.healthy())) setUp(node.tail());

// Whether a live client is sent a new title. A 409 is a right answer, and a 400 ends a client.
async function receives(client, title) {
  return until(async () => {
    const r = await node.shape({ ...client.shape, ...client.place });
    if (r.status === 400) return (client.refusal = JSON.parse(r.text).errors.where[0].slice(0, 60));
    if (r.status === 409) client.place = {};
    if (r.status === 200)
      client.place = { handle: r.headers.get('electric-handle'), offset: r.headers.get('electric-offset'), live: true };
    return r.text.includes(title);
  }, 30000).then((outcome) => outcome === true);
}

const problems = [];
for (const [shape, id, revision] of [
  [{ table: 'tasks', where: 'assignee_id = 0 AND project_id = 7', order_by: 'id', limit: 3 }, 700, 'ANALYZE tasks'],
  [{ table: 'notes', where: `tags && '{7}'` }, 1, 'DROP INDEX by_tags'],
]) {
  const client = { shape },
    retitle = (title) => db.query(`UPDATE ${shape.table} SET title = '${title}' WHERE id = ${id}`);
  for (const title of ['first', 'second']) {
    await retitle(title);
    if (!(await receives(client, title))) setUp(`the control failed: ${client.refusal}`);
  }
  await db.query(revision);
  await sleep(3000);
  for (const title of ['third', 'fourth', 'fifth', 'sixth']) {
    await retitle(title);
    if (!(await receives(client, title))) {
      problems.push(`after ${revision} a live client got ${client.refusal ? `400 "${client.refusal}…"` : 'nothing'}`);
      break;
    }
    await sleep(500);
  }
}
console.log(
  problems.length ? `FAIL ${name}: ${problems.join('; ')}; it should have gone on receiving changes` : `ok ${name}`,
);
process.exit(problems.length ? 1 : 0);
