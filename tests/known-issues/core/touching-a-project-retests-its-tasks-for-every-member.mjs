// Sixty members of a team count the tasks of its recently active projects (`p.active_at > now() - interval '30 days'`). One project has 30,000 tasks, and its
// `active_at` is touched 20 times a second. Nobody's result changes, and nothing fails. Yet the members fall further and further behind.
// Promises: B4, and P93 (a change causes no work for a subscriber that it does not concern).
// Trigger: the subquery's filter reads the touched column. Control: the same writes, with the same condition on `created_at`. All flags have their defaults.
// Cause: `View::is_flip` (crates/engine/src/views/view.rs) counts each new version of the row as a flip. `Locator::by_name` (moves.rs) finds out that the value
// stayed only if the view has few readers (`readers_asked`, 16: try USERS=16). Otherwise every touch moves all the project's tasks, and each is tested for each member.
import { sleep, until } from '../lib.mjs';
import { broken, verdict } from '../common.mjs';
import { start } from '../related/support.mjs';
import { PULSE, age, beat, cpuSeconds } from './support.mjs';
const USERS = Number(process.env.USERS ?? 60);
const shape = (column) => `[shapes.${column}]\ntable = "task"\nparams = [{ claim = "sub" }]
where = "project IN (SELECT p.id FROM project p WHERE p.team IN (SELECT m.team FROM member m WHERE m.usr = $1) AND p.${column} > now() - interval '720 hours')"\n`;
const { postgres, db, node, connect } = await start(
  `${PULSE.sql} CREATE TABLE member (usr int, team int, PRIMARY KEY (usr, team)); CREATE TABLE task (id serial PRIMARY KEY, project int);
  CREATE TABLE project (id int PRIMARY KEY, team int, created_at timestamptz DEFAULT now(), active_at timestamptz DEFAULT now()); CREATE INDEX ON task (project); CREATE INDEX ON project (team);
  INSERT INTO member SELECT u, 1 FROM generate_series(1, ${USERS}) u; INSERT INTO project SELECT i, i FROM generate_series(1, 10) i; INSERT INTO task (project) SELECT 1 + i % 10 FROM generate_series(1, 300000) i; ANALYZE`,
  PULSE.shape + shape('created_at') + shape('active_at'),
);
await beat(postgres);
const bystander = connect(9999, { onError() {} }).query('pulse');
await bystander.ready;

async function run(name) {
  const clients = Array.from({ length: USERS }, (_, i) => connect(i + 1, { onError() {} })),
    pulses = clients.map((it) => it.query('pulse')),
    oldest = () => Math.max(...pulses.map(age));
  for (const client of clients) await client.query(name, { select: { n: 'count(*)' } }).ready;
  await sleep(3000);
  if (!(await until(() => oldest() < 500, 20000))) broken('the clients were late before the writes');
  const cpu = cpuSeconds(node),
    began = Date.now();
  let late = 0,
    other = 0;
  for (let i = 1; i <= 600; i++) {
    await db.query('UPDATE project SET active_at = now() WHERE id = 1');
    await sleep(began + 50 * i - Date.now());
    late = Math.max(late, oldest());
    other = Math.max(other, age(bystander));
  }
  const text = `were up to ${late} ms late (a bystander ${other} ms), and the node used ${(cpuSeconds(node) - cpu).toFixed(1)} s of CPU`;
  await Promise.all(clients.map((it) => it.close()));
  return { late, text };
}
const control = await run('created_at');
if (control.late > 2000) broken(`the control's clients ${control.text}`);
const got = await run('active_at');
console.log(got, control);
verdict(
  got.late > 2000 &&
    `in 30 s of 20 one-row updates a second that change no result, the members ${got.text}; the control's ${control.text}`,
);
