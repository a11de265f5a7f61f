// A thousand users follow `$1 = ANY (member_ids)`, which docs/queries.md lists as cheap. One INSERT of a team with
// 40,000 members then reaches them after many seconds, because each subscription parses and sorts the whole array for
// itself. The time is the node's own CPU, and grows with subscribers times elements, so with all 40,000 online it would
// be minutes. That breaks the promise of 2 s, and is not among its exceptions.
import fs from 'node:fs';
import { Postgres, Node, sleep } from '../lib.mjs';

const NAME = 'change-to-a-long-array-is-late',
  USERS = 1000;
const end = (code, text) => {
  console.log(text);
  process.exit(code);
};
process.on('uncaughtException', (e) => end(2, `set-up failed: ${e.stack}`));

const pg = new Postgres(),
  db = await pg.database(
    'app',
    `CREATE TABLE teams (id int PRIMARY KEY, name text, member_ids int[]); CREATE INDEX ON teams USING gin (member_ids);
  INSERT INTO teams SELECT i, 'small', ARRAY[-i] FROM generate_series(1, 1000) i; ANALYZE`,
  );
const node = new Node('node', pg.url('app'));
if (!(await node.healthy())) end(2, `set-up failed: ${node.tail()}`);
const cpuMs = () =>
  fs
    .readFileSync(`/proc/${node.child.pid}/stat`, 'utf8')
    .split(' ')
    .slice(13, 15)
    .reduce((sum, ticks) => sum + 10 * ticks, 0);
const places = Array.from({ length: USERS }, () => ({}));

async function ask(user, more) {
  const r = await node.shape(
    {
      table: 'teams',
      columns: 'id,name',
      where: '$1 = ANY (member_ids)',
      'params[1]': 1000000 + user,
      ...places[user],
      ...more,
    },
    100000,
  );
  if (r.status === 200)
    places[user] = { offset: r.headers.get('electric-offset'), handle: r.headers.get('electric-handle') };
  else await sleep(100);
  return r;
}

for (let user = 0; user < USERS; user++)
  if ((await ask(user)).status !== 200) end(2, 'set-up failed: a first sync was refused');

// How long the last user waits for a new team that has all of them, and how much CPU the node uses meanwhile.
async function insert(id, members) {
  const stop = Date.now() + 90000,
    arrivals = places.map(async (_, user) => {
      while (Date.now() < stop && !(await ask(user, { live: 'true' })).text.includes(`team ${id}`));
    });
  await sleep(3000);
  await db.query(
    `INSERT INTO teams SELECT ${id}, 'team ${id}', ARRAY(SELECT generate_series(1000000, 1000000 + ${members} - 1))`,
  );
  const began = Date.now(),
    cpu = cpuMs();
  await Promise.all(arrivals);
  return { ms: Date.now() - began, cpuMs: cpuMs() - cpu };
}

const control = await insert(5001, USERS),
  large = await insert(5002, 40000);
console.log(`a team of ${USERS}: ${JSON.stringify(control)}. A team of 40,000: ${JSON.stringify(large)}`);
// A starved machine makes a change late too, so the node must also have used that much CPU.
if (large.ms > 2000 && large.cpuMs > 2000)
  end(
    1,
    `FAIL ${NAME}: one INSERT took ${large.ms} ms, and ${large.cpuMs} ms of the node's CPU, to reach ${USERS} clients; it should take under 2 s`,
  );
end(0, `ok ${NAME}`);
