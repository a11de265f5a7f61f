// At REPEATABLE READ, refreshing a materialized view, or altering a table that is not synced, makes every query that uses `now()` refetch.
// Where that is the default isolation and a job refreshes a view each minute, they all download their rows again each minute.
//
// Promise: "A harmless migration causes no refetch", and promise 3's list of causes (docs/guarantees.md).
// Control: the same commands at READ COMMITTED.
// Cause: the arm for `Message::Only` in crates/postgres/src/decoder.rs takes the clock for a table that has left the publication.
import { SECRET, application, broken, sleep, sync, verdict } from './support.mjs';
const { db, node } =
  await application(`CREATE TABLE passes (id int PRIMARY KEY, ends_at timestamptz); CREATE INDEX ON passes (ends_at); INSERT INTO passes VALUES (1, now() + interval '1 day');
  CREATE TABLE unsynced (id int); CREATE MATERIALIZED VIEW report AS SELECT count(*) FROM unsynced`);
const ask = (from) => sync(node, '/v1/shape', { secret: SECRET, table: 'passes', where: 'ends_at > now()' }, from);
let place = await ask();
async function refetchesAt(level) {
  const found = [];
  for (const command of ['REFRESH MATERIALIZED VIEW report', `ALTER TABLE unsynced ADD "${level}" int`]) {
    await db.query(`BEGIN ISOLATION LEVEL ${level}; ${command}; COMMIT`);
    await sleep(2500);
    place = await ask(place);
    if (place.status !== 200) broken(`the query got ${place.shown}`);
    if (place.refetches.length) found.push(`${command} gave a 409 (${place.refetches})`);
  }
  return found;
}
if ((await refetchesAt('READ COMMITTED')).length) broken('the control refetched');
verdict(await refetchesAt('REPEATABLE READ'));
