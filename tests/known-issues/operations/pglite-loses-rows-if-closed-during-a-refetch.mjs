// At a `must-refetch`, pglite-sync queues a transaction that empties its table and saves whatever offset the stream has
// when that runs. If the database is busy until a page has come, the offset is past rows that are only in memory. A PGlite
// that is closed before the last page then resumes without them. It is set up as docs/compatibility.md says. The control
// is closed at the same page, but was not busy.
import { Node, Postgres, until } from '../lib.mjs';
import { libraries, need, verdict } from './support.mjs';

const [{ PGlite }, { electricSync }] = await libraries('@electric-sql/pglite', '@electric-sql/pglite-sync');
process.removeAllListeners('unhandledRejection').on('unhandledRejection', () => {});

const ROWS = 10000;
const pg = new Postgres(),
  db = await pg.database('app', 'CREATE TABLE control (id int PRIMARY KEY); CREATE TABLE busy (id int PRIMARY KEY)');
const node = new Node('node', pg.url('app'), ['--page-bytes', '4KiB']);
need(await node.healthy(), node.tail());
const local = await PGlite.create({ extensions: { electric: electricSync() } });
const one = async (sql) => Object.values((await local.query(sql)).rows[0])[0];

// Every request waits for `before`, which is given its offset.
function follow(table, before) {
  async function fetchClient(url, init) {
    await before(new URL(url).searchParams.get('offset'));
    const response = await fetch(url, init);
    return new Response(await response.arrayBuffer(), response);
  }
  const shape = { url: `http://127.0.0.1:${node.port}/v1/shape`, params: { table }, fetchClient };
  return local.electric.syncShapeToTable({ shape, table, primaryKey: ['id'], shapeKey: table });
}

async function rowsAfterReopening(table) {
  const count = () => one(`SELECT count(*) FROM ${table}`);
  const savedLsn = () => one(`SELECT last_lsn FROM electric.subscriptions_metadata WHERE key = '${table}'`);
  await local.exec(`CREATE TABLE ${table} (id int PRIMARY KEY)`);
  await db.query(`INSERT INTO ${table} VALUES (0)`);
  let isRefetching = false,
    release = () => {};
  const first = await follow(table, async (offset) => {
    if (isRefetching && offset === '-1' && table === 'control') await until(async () => (await count()) === 0, 60000);
    if (offset.includes('_p')) await new Promise(() => {});
  });
  need(await until(async () => (await count()) === 1, 60000), 'a first sync');
  isRefetching = true;
  if (table === 'busy') release = await new Promise((begun) => local.transaction(() => new Promise(begun)));
  await db.query(`TRUNCATE ${table}; INSERT INTO ${table} SELECT generate_series(1, ${ROWS})`);
  need(await until(() => first.stream.lastOffset.includes('_p'), 60000), 'a refetch of several pages');
  release();
  need(await until(async () => (await savedLsn()) === '-1', 60000), 'the table is emptied');
  first.unsubscribe();

  await follow(table, () => {});
  need(await until(async () => (await savedLsn()) !== '-1', 60000), 'it is up to date');
  return count();
}

need((await rowsAfterReopening('control')) === ROWS, 'the control is wrong too');
const rows = await rowsAfterReopening('busy');
verdict([rows !== ROWS && `PGlite is up to date with ${rows} of ${ROWS} rows`]);
