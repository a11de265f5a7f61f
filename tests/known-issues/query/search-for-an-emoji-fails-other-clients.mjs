// In a database that is not UTF8, one client filters by a prefix, lower(), a jsonb name or ->> with a character that
// the encoding lacks. The read from Postgres fails, and such keys are not dropped as plain keys are. That client gets
// "the database is unavailable" for ever, and so do other clients whose keys were read together with it. That breaks "a
// filter gives Postgres's answer or a 400", and lets one user fail the others' first syncs.
import { Postgres, Node, sleep } from '../lib.mjs';

const NAME = 'search-for-an-emoji-fails-other-clients';
const end = (code, text) => {
  console.log(text);
  process.exit(code);
};
process.on('uncaughtException', (e) => end(2, `set-up failed: ${e.stack}`));

const pg = new Postgres(),
  admin = await pg.connect();
await admin.query(`CREATE DATABASE app TEMPLATE template0 ENCODING 'LATIN1' LOCALE 'C'`);
await (
  await pg.connect('app')
).query(`CREATE TABLE users (id int PRIMARY KEY, email text, doc jsonb);
  INSERT INTO users SELECT i, 'User' || i, jsonb_build_object('a', i) FROM generate_series(1, 20000) i;
  CREATE INDEX ON users (email); CREATE INDEX ON users (lower(email)); CREATE INDEX ON users USING gin (doc); CREATE INDEX ON users ((doc ->> 'a')); ANALYZE`);
const node = new Node('node', pg.url('app'));
if (!(await node.healthy())) end(2, `set-up failed: ${node.tail()}`);
const ask = (where, value) =>
  node.shape({ table: 'users', where, 'params[1]': value }, 20000).catch(() => ({ status: 'no answer' }));

// For 8 s, 100 ordinary clients look up addresses that nobody has asked for yet.
let user = 0;

async function ordinary() {
  const statuses = {},
    stop = Date.now() + 8000;
  await Promise.all(
    Array.from({ length: 100 }, async () => {
      while (Date.now() < stop) {
        const { status } = await ask('lower(email) = $1', `user${++user}`);
        statuses[status] = (statuses[status] ?? 0) + 1;
        await sleep(20);
      }
    }),
  );
  return statuses;
}

const control = await ordinary();
if (Object.keys(control).join() !== '200') end(2, `set-up failed: the control gave ${JSON.stringify(control)}`);

const filters = ['email = $1', 'lower(email) = $1', 'starts_with(email, $1)', 'doc ? $1', `doc ->> 'a' = $1`];
const own = await Promise.all(filters.map(async (where) => [where, (await ask(where, '😀')).status]));
let searching = true,
  typed = 0; // One user keeps 90 such searches open.
const searches = Array.from({ length: 90 }, async () => {
  while (searching) {
    await ask('lower(email) = $1', `😀${typed++}`);
    await sleep(20);
  }
});
const others = await ordinary();
searching = false;
await Promise.all(searches);
console.log(
  `the search itself: ${JSON.stringify(own)}\nother clients before: ${JSON.stringify(control)}, and meanwhile: ${JSON.stringify(others)}`,
);

const stuck = own.filter(([, status]) => status !== 200 && status !== 400),
  failed = Object.entries(others).filter(([status]) => status !== '200');
if (stuck.length || failed.length)
  end(
    1,
    `FAIL ${NAME}: ${stuck.length} of ${own.length} filters got ${stuck[0]?.[1]} instead of no rows or a 400, and other clients got ${JSON.stringify(others)} where all should be 200`,
  );
end(0, `ok ${NAME}`);
