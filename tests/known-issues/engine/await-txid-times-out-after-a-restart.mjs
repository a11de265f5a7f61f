// A write commits, the node restarts, and a client then syncs. Its rows have the write, but `snapshot-end` calls that
// transaction still running, and no change will ever name it. So `awaitTxId` times out, and TanStack DB rolls back a
// write that was saved. It breaks "the `snapshot-end` message confirms it" (docs/compatibility.md, which admits the
// case). The control has no restart.
import { isVisibleInSnapshot } from '@electric-sql/client';
import { Node, Postgres, sleep, until } from '../lib.mjs';

const name = 'await-txid-times-out-after-a-restart';
const setUp = (what) => {
  console.log(`set-up failed: ${what}`);
  process.exit(2);
};

const pg = new Postgres();
const db = await pg.database('app', 'CREATE TABLE tasks (id int PRIMARY KEY)');
const node = new Node('node', pg.url('app'));
const firstSync = () =>
  until(async () => {
    const r = await node.shape({ table: 'tasks' });
    return r.status === 200 && JSON.parse(r.text);
  }, 30000);
if (!(await firstSync())) setUp(node.tail());

async function isConfirmed(id, meanwhile) {
  const xid = Number(await db.one(`INSERT INTO tasks VALUES (${id}) RETURNING pg_current_xact_id()::xid`));
  await sleep(2000);
  await meanwhile();
  await db.query(`INSERT INTO tasks VALUES (${-id})`);
  const messages = await until(async () => {
    const all = await firstSync();
    return all.some((message) => message.value?.id === `${-id}`) && all;
  }, 30000);
  if (!messages) setUp('the first sync stayed stale');
  return messages.some(({ headers }) => headers.control === 'snapshot-end' && isVisibleInSnapshot(xid, headers));
}

if (!(await isConfirmed(1, () => {}))) setUp('the control was wrong');
const isRight = await isConfirmed(2, async () => {
  await node.kill('SIGTERM');
  node.start();
  await node.healthy();
});
console.log(
  isRight
    ? `ok ${name}`
    : `FAIL ${name}: the first sync has the row, but its snapshot-end does not include the row's transaction`,
);
process.exit(isRight ? 0 : 1);
