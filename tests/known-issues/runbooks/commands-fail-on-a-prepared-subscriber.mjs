// On a subscriber that was prepared as docs/postgres.md says, `shapes check` and `explain` fail with an error of Postgres for any table
// whose key is a unique index. So the shapes cannot be checked before a move there.
//
// Promise: P84, P98 and P69.
// Trigger: the manual's query for "Publications for all tables", which makes the engine's tables with columns of `text`.
// Control: the same commands before that.
// Cause: `HAS_KEY_CHOICES` (crates/postgres/src/describe.rs) takes any table of that name for the engine's.
import fs from 'node:fs';
import { BIN, broken, env, file, nodeOf, ownedRows, postgres, run, started, verdict } from './support.mjs';

const server = postgres(),
  TABLE = 'CREATE TABLE labels (id int NOT NULL UNIQUE, owner text); CREATE INDEX ON labels (owner)';
const [publisher, subscriber] = [await server.database('publisher', TABLE), await server.database('subscriber', TABLE)];
await started(nodeOf(BIN, 'engine', server.url('publisher')));
const shapes = file('shapes.toml', ownedRows('labels'));
async function failures() {
  const found = [];
  for (const words of [
    ['shapes', 'check', shapes],
    ['explain', '--table', 'labels'],
  ]) {
    const { code, err } = await run(BIN, [...words, '--database-url', server.url('subscriber')]);
    if (code) found.push(`\`${words[0]}\` fails with "${err.trim()}"`);
  }
  return found;
}
const control = await failures();
if (control.length) broken(`in the control, ${control}`);
const manual = fs
  .readFileSync(`${env.PROJECT}/docs/postgres.md`, 'utf8')
  .match(/```sql\n(-- On the publisher:[^`]*)```/)[1];
await subscriber.query(await publisher.one(manual));
verdict(await failures());
