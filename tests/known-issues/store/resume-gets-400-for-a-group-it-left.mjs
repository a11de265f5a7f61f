// A user leaves a small project while their client is away, and the project later grows past --group-bytes. To resume,
// the engine fills that group as it is now, and gives its refusal to the client as a 400, which stops Electric's client
// for good. The query was within the limit at every position, and a first sync of it works. Promise 3 allows only the
// missed changes or a 409.
import { Postgres, Node, sleep } from '../lib.mjs';

const name = 'resume-gets-400-for-a-group-it-left';
const end = (code, text) => {
  console.log(text);
  process.exit(code);
};
process.on('uncaughtException', (error) => end(2, `set-up failed: ${error.stack}`));

const pg = new Postgres({ shared_buffers: '64MB' }),
  db = await pg.database(
    'app',
    `
  CREATE TABLE member (usr int, project int, PRIMARY KEY (usr, project));
  CREATE TABLE task (id int PRIMARY KEY, project int, title text); CREATE INDEX ON task (project);
  INSERT INTO task SELECT i, i, 'small' FROM generate_series(1, 5000) i;
  INSERT INTO member VALUES (1, 1), (1, 3), (2, 2), (2, 3); ANALYZE`,
  );
const node = new Node('node', pg.url('app'), ['--held-bytes', '1MiB', '--group-bytes', '1MiB', '--linger', '1ms']);
if (!(await node.healthy())) end(2, node.tail());
const shape = (user) => ({ table: 'task', where: `project IN (SELECT project FROM member WHERE usr = ${user})` });
const resume = (user, from) =>
  node.shape({
    ...shape(user),
    handle: from.headers.get('electric-handle'),
    offset: from.headers.get('electric-offset'),
  });
const [victim, control] = [await node.shape(shape(1)), await node.shape(shape(2))];
if (victim.status !== 200 || control.status !== 200) end(2, victim.text);
await sleep(3000);

// Both users leave a project of one task. Project 1 then grows to 2 MB, and is evicted.
await db.query(`DELETE FROM member WHERE project < 3`);
await db.query(`INSERT INTO task SELECT 10000 + i, 1, repeat(md5(i::text), 6) FROM generate_series(1, 10000) i`);
await sleep(4000);
const [seen, expected, fresh] = [await resume(1, victim), await resume(2, control), await node.shape(shape(1))];
if (expected.status !== 200 || !expected.text.includes('"delete"') || fresh.status !== 200)
  end(2, `the controls gave ${expected.status} and ${fresh.status}`);
if (seen.status !== 409 && !(seen.status === 200 && seen.text.includes('"delete"')))
  end(
    1,
    `FAIL ${name}: the resume got ${seen.status} ${seen.text.slice(0, 110)}…, and a first sync of the same query got 200. It should get one delete, or a 409`,
  );
end(0, `ok ${name}`);
