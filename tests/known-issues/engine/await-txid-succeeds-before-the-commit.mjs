// A first sync's `snapshot-end` claims a transaction that is still open, so `awaitTxId` resolves for a write that the
// client does not have, or that will be rolled back. It takes only 129 later transactions on tables that nobody syncs:
// at 25,000 commits a second, a few milliseconds. It breaks "`awaitTxId` resolves only once the write is in the
// client's rows" (docs/guarantees.md).
import { isVisibleInSnapshot } from '@electric-sql/client';
import { Node, Postgres, sleep, until } from '../lib.mjs';

const name = 'await-txid-succeeds-before-the-commit';
const setUp = (what) => {
  console.log(`set-up failed: ${what}`);
  process.exit(2);
};

const pg = new Postgres();
const db = await pg.database('app', 'CREATE TABLE tasks (id int PRIMARY KEY); CREATE TABLE audit (n int)');
const node = new Node('node', pg.url('app'));
if (!(await node.healthy()) || !(await until(async () => (await node.shape({ table: 'tasks' })).status === 200, 30000)))
  setUp(node.tail());

// Whether a new client would take an open transaction for one that its rows include. This is the test that TanStack DB
// makes.
async function isClaimed(id, otherTransactions) {
  const writer = await pg.connect('app');
  const xid = Number(await writer.one(`BEGIN; INSERT INTO tasks VALUES (${id}); SELECT pg_current_xact_id()::xid`));
  for (let i = 0; i < otherTransactions; i++) await db.query('INSERT INTO audit VALUES (1)');
  await db.query(`INSERT INTO tasks VALUES (${-id})`);
  await sleep(1500);
  const messages = JSON.parse((await node.shape({ table: 'tasks' })).text);
  await writer.query('ROLLBACK');
  if (!messages.some((message) => message.value?.id === `${-id}`)) setUp('the first sync was stale');
  return messages.some(({ headers }) => headers.control === 'snapshot-end' && isVisibleInSnapshot(xid, headers));
}

if (await isClaimed(1, 10)) setUp('the control was wrong');
const isWrong = await isClaimed(2, 200);
console.log(
  isWrong
    ? `FAIL ${name}: snapshot-end included a transaction that was open, and was then rolled back; it must not be visible in that snapshot`
    : `ok ${name}`,
);
process.exit(isWrong ? 1 : 0);
