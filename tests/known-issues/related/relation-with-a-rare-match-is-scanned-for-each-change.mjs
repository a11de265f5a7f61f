// A relation with a filter and a limit, such as "each channel's latest pinned message", walks its whole group twice for every
// change to that group, even one that does not pass the filter. A hundred messages a second put one client ever further behind.
// Promise: changes arrive within 2 s (docs/guarantees.md, promise 4), for groups of up to about half a million rows (docs/queries.md).
// Trigger: a channel has 100,000 messages, of which the oldest is pinned. It gets 100 more a second for 10 s, and then a pinned one.
// Control: the same relation with the same filter and order, and no `limit`.
// Cause: `look_up` in crates/engine/src/related/references.rs finds the first rows afresh, before and after, whenever a group
//   with a limit has any delta. `first_rows` in groups.rs then tests rows from the start of the order until it has enough.
import { sleep, until } from '../lib.mjs';
import { broken, verdict } from '../common.mjs';
import { start } from './support.mjs';

const MESSAGES = 100000,
  PER_SECOND = 100,
  SECONDS = 10,
  PATIENCE = 60;
const { db, connect } = await start(
  `
  CREATE TABLE channels (id int PRIMARY KEY, owner text); CREATE INDEX ON channels (owner);
  CREATE TABLE messages (id serial PRIMARY KEY, channel_id int, is_pinned bool); CREATE INDEX ON messages (channel_id);
  INSERT INTO channels VALUES (1, 'ada'), (2, 'ben');
  INSERT INTO messages (channel_id, is_pinned) SELECT c, i = 1 FROM generate_series(1, 2) c, generate_series(1, ${MESSAGES}) i ORDER BY i`,
  `
[shapes.channels]
table = "channels"
where = "owner = $1"
params = [{ claim = "sub" }]
relations = { messages = { shape = "messages", on = { id = "channel_id" } } }
[shapes.messages]
table = "messages"`,
);

async function secondsLate(user, channel, limit) {
  const client = connect(user),
    list = client.query('channels', { include: { messages: { where: 'is_pinned', orderBy: 'id DESC', limit } } });
  await list.ready;
  await sleep(2000);
  const post = (isPinned) =>
    db.one(`INSERT INTO messages (channel_id, is_pinned) VALUES (${channel}, ${isPinned}) RETURNING id`);
  for (let count = 0, began = Date.now(); count < PER_SECOND * SECONDS; count++) {
    await sleep(began + (count * 1000) / PER_SECOND - Date.now());
    await post(false);
  }
  const pinned = Number(await post(true)),
    committed = Date.now();
  const isShown = await until(() => list.rows[0]?.messages[0]?.id === pinned, PATIENCE * 1000, 10);
  await client.close();
  return isShown ? (Date.now() - committed) / 1000 : Infinity;
}
const control = await secondsLate('ada', 1);
if (control > 2) broken(`the relation without a limit was ${control} s late`);
const late = await secondsLate('ben', 2, 1);
verdict(
  late > 2 &&
    `the pinned message ${late === Infinity ? `had not arrived after ${PATIENCE}` : `took ${late.toFixed(1)}`} s (control: ${control.toFixed(2)} s)`,
);
