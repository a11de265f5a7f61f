// Ten users list their chat rooms, each with its latest message (`include: { messages: { orderBy: "id DESC", limit: 1 } }`). One room gets 300 messages a second.
// The engine is killed, and started again 40 s later. The lists, and all else on their channels, then fall further behind for as long as the messages go on.
// Promises: D48 (current within 60 s of a failure's end; whoever is behind gains on the log) and B4.
// Trigger: the newest row comes first in the relation's order. Control: `id ASC`, with the same writes and the same outage. All flags have their defaults.
// Cause: `Sorted` (crates/engine/src/related/groups.rs) has the places of all rows up to the node's frontier, and `first_rows` walks from the front. A follower that is
// N messages behind steps over N rows of its future, twice, for every message. So the further behind it is, the slower it goes. No filter is involved.
import { sleep, until } from '../lib.mjs';
import { broken, verdict } from '../common.mjs';
import { start } from '../related/support.mjs';
import { PULSE, age, beat, commits, cpuSeconds } from './support.mjs';
const { postgres, db, node, connect } = await start(
  `${PULSE.sql} CREATE TABLE seat (usr int, room int, PRIMARY KEY (usr, room)); CREATE TABLE message (id serial PRIMARY KEY, room int, words text); CREATE INDEX ON message (room);
  INSERT INTO seat SELECT u, r FROM generate_series(1, 10) u, unnest(ARRAY[0, u]) r; INSERT INTO message (room) SELECT i % 100 FROM generate_series(1, 1000) i; ANALYZE`,
  `${PULSE.shape}[shapes.rooms]\ntable = "seat"\nwhere = "usr = $1"\nparams = [{ claim = "sub" }]\nrelations.messages = { shape = "messages", on = { room = "room" } }
[shapes.messages]\ntable = "message"\nwhere = "room IN (SELECT seat.room FROM seat WHERE seat.usr = $1)"\nparams = [{ claim = "sub" }]\n`,
);
await beat(postgres);
(async () => {
  for (let due = Date.now(); ; await sleep((due += 100) - Date.now()))
    await commits(db, 30, `INSERT INTO message (room, words) VALUES (0, 'hello')`);
})();

async function run(orderBy) {
  const clients = Array.from({ length: 10 }, (_, i) => connect(i + 1, { onError() {} })),
    pulses = clients.map((it) => it.query('pulse')),
    oldest = () => Math.max(...pulses.map(age));
  await Promise.all(clients.map((it) => it.query('rooms', { include: { messages: { orderBy, limit: 1 } } }).ready));
  await sleep(3000);
  if (!(await until(() => oldest() < 1000, 10000))) broken('the clients were late before the outage');
  await node.kill();
  await sleep(40000);
  node.start();
  await node.ready();
  const began = Date.now(),
    first = oldest(),
    done = await until(() => oldest() < 2000, 60000);
  const text = `${done ? 'were current' : `were ${Math.round(oldest() / 1000)} s behind`} ${((Date.now() - began) / 1000).toFixed(1)} s after the restart (${Math.round(first / 1000)} s behind at it), for ${cpuSeconds(node)} s of CPU`;
  await Promise.all(clients.map((it) => it.close()));
  return { done, text };
}
const control = await run('id ASC');
if (!control.done) broken(`the control's clients ${control.text}`);
const got = await run('id DESC');
console.log(got, control);
verdict(
  !got.done &&
    `the clients ${got.text}, and the health check says ${(await node.get('/v1/health')).status}; with the other order they ${control.text}`,
);
