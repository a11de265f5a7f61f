// The script that `doctor` prints publishes every table that has a primary key. ALTER PUBLICATION … ADD TABLE also
// takes in a table's children and partitions, but only the parent is given REPLICA IDENTITY FULL. Postgres then refuses
// every UPDATE and DELETE of a child that has no usable key. So following docs/deployment.md stops the application's
// writes, to tables that nobody syncs. It needs psql (or PSQL).
import { Postgres, env } from '../lib.mjs';
import { need, run, sharedview, verdict } from './support.mjs';

const pg = new Postgres(),
  db = await pg.database(
    'app',
    `CREATE ROLE sync LOGIN;
  CREATE TABLE tasks (id int PRIMARY KEY, n int); INSERT INTO tasks VALUES (1, 0);
  -- Partitioning by inheritance, in which a child does not inherit the primary key.
  CREATE TABLE events (id int PRIMARY KEY, n int); CREATE TABLE events_2026 () INHERITS (events); INSERT INTO events_2026 VALUES (1, 0);
  -- A deferrable key cannot be a replica identity.
  CREATE TABLE places (id int PRIMARY KEY DEFERRABLE, n int) PARTITION BY RANGE (id); CREATE TABLE places_1 PARTITION OF places DEFAULT; INSERT INTO places VALUES (1, 0)`,
  );
const write = (table) =>
  db.query(`UPDATE ${table} SET n = n + 1`).then(
    () => null,
    (error) => `UPDATE ${table}: ${error.message}`,
  );
for (const table of ['tasks', 'events', 'places']) need(!(await write(table)), `${table} cannot be written at first`);

const doctor = () => sharedview('doctor', '--database-url', pg.url('app', 'sync'));
const psql = await run(env.PSQL ?? 'psql', ['-X', '-v', 'ON_ERROR_STOP=1', pg.url('app')], {
  input: (await doctor()).out,
});
need(psql.code === 0, psql.err);
const second = await doctor();
need(second.code === 0, second.out);
need(!(await write('tasks')), 'the ordinary table cannot be written');
console.log(second.out.trim().split('\n').at(-1));
verdict([await write('events'), await write('places')]);
