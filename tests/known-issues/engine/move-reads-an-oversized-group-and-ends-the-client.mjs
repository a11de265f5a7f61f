// "My tasks, in the workspaces that I belong to" is read by assignee, and has 3 rows. When the user joins a workspace,
// the move is read by workspace instead, without a look at its size. If that is over --group-bytes, the live client
// gets a 400, which stops Electric's client for good, and so does every resume. A new first sync of the same query
// works. It breaks promises 2 and 3. --group-bytes is 2 MB here so that the table can be small. The control joins a
// small workspace.
import { Node, Postgres, sleep, until } from '../lib.mjs';

const name = 'move-reads-an-oversized-group-and-ends-the-client';
const setUp = (what) => {
  console.log(`set-up failed: ${what}`);
  process.exit(2);
};

const pg = new Postgres();
const db = await pg.database(
  'app',
  `
  CREATE TABLE tasks (id int PRIMARY KEY, workspace_id int, assignee_id int, title text);
  CREATE INDEX ON tasks (assignee_id); CREATE INDEX ON tasks (workspace_id);
  CREATE TABLE members (user_id int, workspace_id int, PRIMARY KEY (user_id, workspace_id));
  INSERT INTO tasks SELECT g, 1, 100 + g % 20000, repeat('x', 50) FROM generate_series(100, 100000) g;
  INSERT INTO tasks VALUES (1, 1, 7, 'a'), (2, 2, 7, 'b'), (3, 3, 7, 'c'); INSERT INTO members VALUES (7, 3); ANALYZE`,
);
const node = new Node('node', pg.url('app'), ['--group-bytes', '2MB']);
if (!(await node.healthy())) setUp(node.tail());

const shape = {
  table: 'tasks',
  where: 'assignee_id = 7 AND workspace_id IN (SELECT workspace_id FROM members WHERE user_id = 7)',
};
const newClient = () => ({ place: {}, rows: new Set(), refusal: undefined });

// Follows the shape until the client has these tasks. A 409 is a right answer, and a 400 ends a client.
async function reaches(client, wanted) {
  const has = () => [...client.rows].sort().join() === wanted;
  await until(
    async () => {
      const r = await node.shape({ ...shape, ...client.place });
      if (r.status === 400) client.refusal = r.text;
      if (r.status === 409) Object.assign(client, newClient());
      if (r.status === 200) {
        for (const { value, headers } of JSON.parse(r.text))
          if (value) client.rows[headers.operation === 'delete' ? 'delete' : 'add'](value.id);
        client.place = { handle: r.headers.get('electric-handle'), offset: r.headers.get('electric-offset') };
      }
      return client.refusal || has();
    },
    30000,
    200,
  );
  return has();
}

const client = newClient();
if (!(await reaches(client, '3'))) setUp('the first sync failed');
await db.query('INSERT INTO members VALUES (7, 2)');
if (!(await reaches(client, '2,3'))) setUp('the control failed');

await db.query('INSERT INTO members VALUES (7, 1)');
const isRight = await reaches(client, '1,2,3');
await sleep(500);
if (!(await reaches(newClient(), '1,2,3'))) setUp('the query itself is refused');
console.log(
  isRight
    ? `ok ${name}`
    : `FAIL ${name}: after the join the client got ${client.refusal ? `400 ${client.refusal}` : 'nothing in 30 s'}; it should get task 1, as a new client does`,
);
process.exit(isRight ? 0 : 1);
