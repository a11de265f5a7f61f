// A client polls without a pause, and each of its tokens overlaps the last. While a locked table holds its shape up, no
// response brings it a new handle. If that lasts longer than a token, the engine takes the time for a gap between tokens,
// and orders a refetch with `access_lapsed`. So a long migration makes busy clients refetch, though it changed nothing.
//
// Promise: D9, a client refetches only for the listed causes. There is no time "between its tokens", and the node saw them all.
// Trigger: a shape that uses a claim other than `sub`, tokens of 6 s, a lock of 24 s, and a row that changes meanwhile.
// Control: a second client with one long token, during the same lock.
// Cause: only a 200 carries the handle that `Holder::prolong` makes, in crates/http/src/admission.rs. A poll that is held
// up ends with a 401 or a 503, so the client brings the handle of its last token before the lock to `Lapse::check`.
import { sleep, until } from '../lib.mjs';
import { broken, verdict } from '../common.mjs';
import { start } from '../clock/support.mjs';
import { issue } from './support.mjs';

const { postgres, db, node } = await start(
  `CREATE TABLE team (id int PRIMARY KEY, org int); CREATE INDEX ON team (org); INSERT INTO team VALUES (1, 1);
  CREATE TABLE project (id int PRIMARY KEY, team int); CREATE INDEX ON project (team);
  INSERT INTO project VALUES (1, 1), (2, 2);
  CREATE TABLE task (id int PRIMARY KEY, project int, n int); CREATE INDEX ON task (project);
  INSERT INTO task VALUES (1, 1, 0), (2, 2, 0)`,
  `[shapes.tasks]
table = "task"
where = "project IN (SELECT id FROM project WHERE team IN (SELECT id FROM team WHERE org = $1))"
params = [{ claim = "org" }]
`,
);

// Each token is issued at least 4 s before the last one expires.
function poll(user, lifetime) {
  const client = {};
  let bearer;
  const renew = () => {
    bearer = issue(user, lifetime);
  };
  renew();
  setInterval(renew, 1000);
  (async () => {
    let place = { offset: '-1' };
    while (!client.outcome) {
      const response = await node.get('/v1/shapes/tasks', { bearer, ms: 60000, ...place });
      if (response.status === 409) client.outcome = `a 409 ${response.headers.get('sharedview-refetch-reason')}`;
      else if (response.text.includes('"n":"-1"')) client.outcome = 'resumed';
      else if (response.status !== 200) await sleep(100);
      else place = { handle: response.handle, offset: response.offset, live: 'true' };
      client.isLive = 'live' in place;
    }
  })();
  return client;
}
const [control, client] = [poll(1, 3600), poll(2, 6)];
if (!(await until(() => control.isLive && client.isLive, 30000))) broken('the shape did not load');

const migration = await postgres.connect('app');
await migration.query('BEGIN; LOCK project');
await db.query('INSERT INTO team VALUES (2, 1)');
for (let n = 1; n <= 24; n++) {
  await db.query(`UPDATE task SET n = ${n} WHERE id = 1`);
  await sleep(1000);
}
await migration.query('COMMIT');
await db.query('UPDATE task SET n = -1 WHERE id = 1');
await until(() => control.outcome && client.outcome, 30000);
if (control.outcome !== 'resumed' || !client.outcome)
  broken(`the clients ended with ${control.outcome}, ${client.outcome}`);
verdict(client.outcome !== 'resumed' && `a client whose tokens had no gap got ${client.outcome} after a lock`);
