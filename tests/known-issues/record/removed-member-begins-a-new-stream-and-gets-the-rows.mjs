// A user whose membership has been deleted, and committed, can still begin a new signed stream and download rows that they never had, for as long
// as their node lags. A node makes a token wait for Postgres only for its first stream. Each later one begins wherever the node is.
// Promise: deleting a membership takes effect as soon as it commits (D79). Only a first sync that is not signed can be behind Postgres (guarantee 2, X28).
// Trigger: a backfill of 200,000 rows commits, and then the removal. The user, whose token the node has seen, then opens a query for the first time.
// Control: the same with a token that the node has not seen.
// Cause: `await_access` (crates/http/src/stream_start.rs) skips `pass_source` if the token's claims are known.
import { Postgres, sleep, until } from '../lib.mjs';
import { Guarded, broken, token, verdict } from '../common.mjs';
const pg = new Postgres(),
  db = await pg.database(
    'app',
    `CREATE TABLE member (usr text, team int, PRIMARY KEY (usr, team)); CREATE TABLE doc (id int PRIMARY KEY, team int, n int); CREATE INDEX ON doc (team);
  INSERT INTO member VALUES ('ann', 0), ('bob', 0), ('eve', 0); INSERT INTO doc SELECT i, i / 20, 0 FROM generate_series(0, 200019) i; ANALYZE`,
  );
const node = await new Guarded(
  'node',
  pg.url('app'),
  `[shapes.teams]\ntable = "member"\nwhere = "usr = $1"\nparams = [{ claim = "sub" }]
[shapes.docs]\ntable = "doc"\nwhere = "team IN (SELECT team FROM member WHERE usr = $1)"\nparams = [{ claim = "sub" }]\n`,
).ready();
async function rowsOf(shape, bearer) {
  const r = await node.get(`/v1/shapes/${shape}`, { bearer, offset: '-1' });
  return r.status === 200 ? JSON.parse(r.text).filter((m) => m.value).length : 0;
}
if (!(await until(async () => (await rowsOf('docs', token('ann'))) === 20, 30000)))
  broken('a member did not get the rows');

async function attempt(user, isSeen) {
  const bearer = token(user);
  if (isSeen && (await rowsOf('teams', bearer)) !== 1) broken('the user has no team');
  await sleep(500);
  await db.query('UPDATE doc SET n = n + 1 WHERE team > 0');
  await db.query(`DELETE FROM member WHERE usr = '${user}'`);
  await sleep(50);
  return rowsOf('docs', bearer);
}
if (await attempt('bob', false)) broken('a new token got the rows too');
const rows = await attempt('eve', true);
verdict(
  rows &&
    `50 ms after her removal had committed, a user began a new stream and was sent all ${rows} of the team's rows, where a new token gets none`,
);
