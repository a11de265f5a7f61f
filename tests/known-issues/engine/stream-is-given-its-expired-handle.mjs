// An event stream that moves to revised access paths is told a new handle without regard to its `expired_handle`, and
// so can be given exactly that one (simulation seeds 345, 14007229 and 15000731). It breaks docs/protocol.md: "if the
// engine would have answered with that handle, it answers with a different one". No row is wrong, and Electric's client
// ignores the comment that names the handle.
import { Node, Postgres, sleep, until } from '../lib.mjs';

const name = 'stream-is-given-its-expired-handle';
const setUp = (what) => {
  console.log(`set-up failed: ${what}`);
  process.exit(2);
};

const pg = new Postgres();
const db = await pg.database(
  'app',
  `CREATE TABLE t (id int PRIMARY KEY, a int, b int);
  INSERT INTO t SELECT g, g % 100, g % 101 FROM generate_series(1, 5000) g; CREATE INDEX by_a ON t (a); ANALYZE`,
);
const node = new Node('node', pg.url('app'), ['--statistics-interval', '500ms', '--heartbeat', '500ms']);
if (!(await node.healthy())) setUp(node.tail());

const shape = { table: 't', where: 'a = 1 AND b = 1' };
const firstSync = async () => {
  const r = await node.shape(shape);
  return r.status === 200 && { handle: r.headers.get('electric-handle'), offset: r.headers.get('electric-offset') };
};
const onA = await until(firstSync, 30000);
await db.query('DROP INDEX by_a; CREATE INDEX by_b ON t (b)');
const onB = await until(
  async () => {
    const place = await firstSync();
    return place && place.handle !== onA.handle && place;
  },
  30000,
  200,
);
if (!onA || !onB) setUp('the access paths did not change');

const query = new URLSearchParams({ ...shape, ...onB, expired_handle: onA.handle, live: true, live_sse: true });
const response = await fetch(`http://127.0.0.1:${node.port}/v1/shape?${query}`);
if (response.status !== 200) setUp(`the stream got ${response.status}`);
let text = '';
(async () => {
  for await (const piece of response.body) text += Buffer.from(piece);
})().catch(() => {});
await sleep(500);
await db.query('DROP INDEX by_b; CREATE INDEX by_a ON t (a)');
const given = await until(() => text.match(/: electric-handle (\S+)\n/)?.[1], 30000);
console.log(
  given !== onA.handle
    ? `ok ${name}`
    : `FAIL ${name}: the stream was told to use the handle that its request named as expired; it should get any other`,
);
process.exit(given !== onA.handle ? 0 : 1);
