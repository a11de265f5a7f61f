// A job that adds 500 users to a project, in a commit for each, stops the serve node for seconds, for all its clients.
// Promise: changes arrive within 2 s, and only the clients that need it wait for a move (B4, D49).
// Trigger: the users follow `project_id IN (SELECT project_id FROM members WHERE user_id = $1)` with no limit, and the project has 20,000 tasks.
// Control: one commit adds them all to a project of the same size.
// Cause: `Locator::locate` (crates/engine/src/moves.rs) makes a move for each commit, and only windows share those. `MovedRows::route`
// (crates/engine/src/moved_rows.rs) then routes every pair of a row and a move in one step. Only `--buffer-bytes` bounds them, at 16 bytes a pair.
import { Node, Postgres, env } from '../lib.mjs';
import { PULSE, end, syncAll, timeMove } from '../live/support.mjs';

const NAME = 'adding-users-one-by-one-freezes-the-node',
  USERS = Number(env.USERS ?? 500);
const pg = new Postgres(),
  db = await pg.database(
    'app',
    `${PULSE}
  CREATE TABLE members (user_id int, project_id int, PRIMARY KEY (user_id, project_id));
  CREATE TABLE tasks (id int PRIMARY KEY, project_id int NOT NULL); CREATE INDEX ON tasks (project_id);
  INSERT INTO tasks SELECT t, 1 FROM generate_series(1, 20000) t;
  ANALYZE`,
  );
const sessions = [db, await pg.connect('app')];
async function longestWait(name, sql) {
  await db.query('DELETE FROM members');
  // The users' subscriptions stay live without a connection each, which keeps this script light.
  const node = new Node(name, pg.url('app'), ['--linger', '10m']);
  if (!(await node.healthy())) end(2, `set-up failed: ${node.tail()}`);
  const shape = (_, user) => ({
    table: 'tasks',
    where: `project_id IN (SELECT project_id FROM members WHERE user_id = ${user + 1})`,
  });
  const users = await syncAll(node, Array.from({ length: USERS }, shape));
  const outcome = await timeMove(node, sessions, sql, [users[0], users.at(-1)]);
  console.log(name, outcome);
  await node.kill();
  return outcome.waited;
}
const control = await longestWait('together', `INSERT INTO members SELECT u, 1 FROM generate_series(1, ${USERS}) u`);
if (control > 1000) end(2, 'the control is late');
// How the commits fall into batches varies.
for (const round of [1, 2, 3, 4]) {
  const waited = await longestWait(
    `apart${round}`,
    `DO $$BEGIN FOR u IN 1..${USERS} LOOP INSERT INTO members VALUES (u, 1); COMMIT; END LOOP; END$$`,
  );
  if (waited > 2000)
    end(
      1,
      `FAIL ${NAME}: a client of another table waited ${waited} ms, against ${control} ms if one commit adds them all`,
    );
}
end(0, `ok ${NAME}`);
