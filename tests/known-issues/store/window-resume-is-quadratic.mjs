// A window that catches up reads its next rows at old positions again and again, and the store scans all the history
// after that position for each such read (replica/ordered.rs, roll_back and changes_between). So a window that is N
// commits behind needs time in proportion to N squared. docs/guarantees.md says that a resume "takes time in proportion
// to that history". This counts the node's CPU time, so a busy machine does not matter. The control is the same shape
// with no limit.
import fs from 'node:fs';
import { Postgres, Node, sleep } from '../lib.mjs';

const name = 'window-resume-is-quadratic',
  FEW = 2000,
  MANY = 10 * FEW;
const end = (code, text) => {
  console.log(text);
  process.exit(code);
};
process.on('uncaughtException', (error) => end(2, `set-up failed: ${error.stack}`));

const pg = new Postgres({ shared_buffers: '64MB' }),
  db = await pg.database(
    'app',
    `CREATE TABLE job (id int PRIMARY KEY, queue int, rank int, body text);
  INSERT INTO job SELECT i, 1, i, repeat(md5(i::text), 300) FROM generate_series(0, 399) i; CREATE INDEX ON job (queue); ANALYZE`,
  );
const node = new Node('node', pg.url('app'), ['--linger', '1ms', '--buffer-bytes', '1MiB']);
if (!(await node.healthy())) end(2, node.tail());
const cpu = () => {
  const fields = fs.readFileSync(`/proc/${node.child.pid}/stat`, 'utf8').split(' ');
  return (Number(fields[13]) + Number(fields[14])) * 10;
};
const plain = { table: 'job', where: 'queue = 1', columns: 'id,rank' },
  window = { ...plain, order_by: 'rank', limit: 5 };
const place = (reply) => ({
  handle: reply.headers.get('electric-handle'),
  offset: reply.headers.get('electric-offset'),
});
await node.shape({ table: 'job', where: 'queue = 2' }); // Some client uses the bodies.
// Each commit sends the first job to the back of the queue.
const rotate = async (from, to) => {
  await db.query(
    `DO $$BEGIN FOR i IN ${from}..${to - 1} LOOP UPDATE job SET rank = 400 + i WHERE id = i % 400; COMMIT; END LOOP; END$$`,
  );
  await sleep(4000);
};
const starts = async () => [place(await node.shape({ ...plain, offset: 'now' })), place(await node.shape(window))];
const early = await starts();
await sleep(2500);
await rotate(0, MANY - FEW);
const late = await starts();
await sleep(2500);
await rotate(MANY - FEW, MANY);

// The CPU time for following the stream from there until it is up to date, for at most a minute.
async function resume(shape, from) {
  const before = cpu();
  for (const deadline = Date.now() + 60000; Date.now() < deadline;) {
    const reply = await node.shape({ ...shape, ...from, live: true }, deadline - Date.now() + 1).catch(() => ({}));
    if ([400, 409].includes(reply.status)) end(2, `a live request got ${reply.status}`);
    if (reply.status === 200) {
      from = place(reply);
      if (reply.text.includes(`"rank":"${shape.limit ? MANY + 4 : MANY + 399}"`)) break;
    }
  }
  const used = cpu() - before;
  await sleep(2500);
  return used;
}

const [plainFew, plainMany, few, many] = [
  await resume(plain, late[0]),
  await resume(plain, early[0]),
  await resume(window, late[1]),
  await resume(window, early[1]),
];
const figures = `to resume over ${FEW} and ${MANY} commits, a window of 5 took ${few} and ${many} ms of CPU, and the whole shape ${plainFew} and ${plainMany} ms`;
if (many > 20 * few && many > 4 * plainMany)
  end(1, `FAIL ${name}: ${figures}. Ten times the history should cost about ten times as much`);
end(0, `ok ${name}: ${figures}`);
