// An event trigger of the application's makes every read of Postgres fail, for as long as the trigger exists. First syncs get a 503,
// and a live client whose user joins a team never gets that team's rows. With the audit trigger, /v1/health stays 200 and
// does not name the error, and `doctor` passes.
// Promises: a first sync or a move is late only while Postgres is down or the table is locked (guarantees.md, 4); "The SQL that
// `doctor` prints is enough"; a node that has stopped delivering says so within 10 s, with a reason.
// Trigger: either of two common event triggers, and then new connections of the engine, here after a restart with SIGTERM.
//   audit    records each command with `INSERT INTO ddl_log`, without naming the schema. The application's own migrations work.
//   freeze   refuses all DDL outside a maintenance window.
// Control: the same audit trigger, with `public.ddl_log`. An engine or a `doctor` that refuses and names the event trigger passes too.
// Cause: `isolate_reads` in crates/postgres/sql/reads.sql runs CREATE FUNCTION, ALTER FUNCTION, REVOKE and GRANT on each connection for
// each table, with only pg_catalog in the search path. `select_with_retries` in crates/postgres/src/read.rs takes the trigger's "undefined table"
// for a migration of the table that is being read, and so reports nothing.
import { spawnSync } from 'node:child_process';
import { BIN, Postgres, sleep } from '../lib.mjs';
import { agrees, broken, engine, follow, verdict } from '../common.mjs';

const pg = new Postgres({ shared_buffers: '32MB', max_slot_wal_keep_size: '1GB' });
async function prepare(name) {
  const db = await pg.database(
    name,
    `CREATE TABLE tasks (id int PRIMARY KEY, team int); CREATE INDEX ON tasks (team);
    CREATE TABLE members (usr int, team int, PRIMARY KEY (usr, team)); CREATE TABLE ddl_log (tag text);
    INSERT INTO tasks SELECT i, i % 100 FROM generate_series(1, 300) i; INSERT INTO members VALUES (1, 1); ANALYZE`,
  );
  const node = await engine(pg.url(name), [], name);
  return {
    name,
    db,
    node,
    client: await follow(node, { table: 'tasks', where: 'team IN (SELECT team FROM members WHERE usr = 1)' }),
  };
}
async function trial({ name, db, node, client }, body) {
  await db.query(`CREATE FUNCTION on_ddl() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER AS $$BEGIN ${body}; END$$;
    CREATE EVENT TRIGGER applications_own ON ddl_command_end EXECUTE FUNCTION on_ddl()`);
  await db.query(`BEGIN; SET LOCAL app.maintenance = 'on'; CREATE TABLE a_migration (id int); COMMIT`);
  await node.kill('SIGTERM');
  node.start();
  await node.healthy(15000);
  await sleep(1000);
  await db.query('INSERT INTO members VALUES (1, 2)');
  const moved = await agrees(db, client, 25000),
    first = await node.shape({ table: 'tasks', where: 'team = 3' }, 40000).catch(() => ({ status: 'no answer' }));
  const health = await node.get('/v1/health'),
    doctor = spawnSync(BIN, ['doctor', '--database-url', pg.url(name)], { encoding: 'utf8' });
  const isExplained = doctor.status !== 0 && /applications_own/.test(doctor.stdout + doctor.stderr);
  console.log(name, { moved, first: first.status, health: health.text, doctor: doctor.status });
  return (moved && first.status === 200) || isExplained
    ? null
    : `${name}: a new member ${moved ? 'got' : 'lacks, after 25 s,'} the team's rows, a first sync got ${first.status}, health is ${health.text.slice(0, 90)} and doctor exits ${doctor.status}`;
}
const worlds = [];
for (const name of ['control', 'audit', 'freezing']) worlds.push(await prepare(name));
const [control, ...problems] = await Promise.all(
  [
    'INSERT INTO public.ddl_log VALUES (tg_tag)',
    'INSERT INTO ddl_log VALUES (tg_tag)',
    `IF current_setting('app.maintenance', true) IS DISTINCT FROM 'on' THEN RAISE 'no DDL now'; END IF`,
  ].map((body, i) => trial(worlds[i], body)),
);
if (control) broken(control);
verdict(problems);
