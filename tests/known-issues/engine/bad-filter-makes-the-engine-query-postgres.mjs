// A filter that is refused makes the engine query Postgres, if the client has put the words "several rows" in it. That is for
// every request, with no quota, so a user can keep one of the engine's connections reading the catalog and the statistics.
//
// Promise: D69, Postgres's load does not grow with clients. P75. D18, bad input disturbs nobody.
// Trigger: any token, and a misspelt column of that name. Control: another misspelt column.
// Cause: `QueryError::may_lack_unique_key` in crates/query/src/query.rs looks for those words in a message that quotes the client.
// The planner then has the leader read the statistics of each of the query's tables again.
import fs from 'node:fs';
import { Postgres } from '../lib.mjs';
import { broken, verdict } from '../common.mjs';
import { issue, startTasks } from './support.mjs';

const REQUESTS = 100;
const { node, postgres } = await startTasks(5, `'task'`, [], new Postgres({ log_statement: 'all' }));
const ask = (where) => node.get('/v1/shapes/tasks', { bearer: issue('ann', 3600), where, offset: '-1' });
const readings = () => fs.readFileSync(postgres.log, 'utf8').match(/execute .*describe\(/g)?.length ?? 0;
if ((await ask('true')).status !== 200) broken('there was no first sync');

async function readingsFor(column) {
  const before = readings();
  for (let n = 0; n < REQUESTS; n++) if ((await ask(`"${column}" = 1`)).status !== 400) broken('there was no 400');
  return readings() - before;
}
const usual = await readingsFor('other words');
if (usual > 5) broken(`the control caused ${usual} readings`);
const caused = await readingsFor('several rows');
verdict(
  caused > 20 &&
    `${REQUESTS} refused requests had Postgres asked for statistics ${caused} times, and the control's ${usual}`,
);
