// This is pglite-sync without our guard. tests/clients/pglite-sync.mjs has the same story with it.
//
// pglite-sync queues a transaction for each response, and each saves whatever offset the stream has when it runs. So the
// first of two that wait saves the second's offset, and a PGlite that is closed between them resumes without the second's
// changes. There is no refetch. The control is closed at the same point, but before the second change is made.
import { Node, Postgres, until } from '../lib.mjs';
import { libraries, need, verdict } from './support.mjs';

const [{ PGlite }, { electricSync }] = await libraries('@electric-sql/pglite', '@electric-sql/pglite-sync');
process.removeAllListeners('unhandledRejection').on('unhandledRejection', () => {});

const pg = new Postgres(),
  db = await pg.database('app', 'CREATE TABLE control (id int PRIMARY KEY); CREATE TABLE busy (id int PRIMARY KEY)');
const node = new Node('node', pg.url('app'));
need(await node.healthy(), node.tail());
const local = await PGlite.create({ extensions: { electric: electricSync() } });

async function rowsAfterReopening(table) {
  const shape = { url: `http://127.0.0.1:${node.port}/v1/shape`, params: { table } };
  const follow = () => local.electric.syncShapeToTable({ shape, table, primaryKey: ['id'], shapeKey: table });
  const ids = async () => (await local.query(`SELECT id FROM ${table} ORDER BY id`)).rows.map(({ id }) => id);
  const insert = (id) => db.query(`INSERT INTO ${table} VALUES (${id})`);
  await local.exec(`CREATE TABLE ${table} (id int PRIMARY KEY)`);
  await insert(1);
  const first = await follow();
  need(await until(async () => (await ids()).includes(1), 60000), 'a first sync');
  let received;
  first.stream.subscribe((messages) => void (received = messages.findLast((it) => it.value)?.value.id ?? received));
  const deliver = async (id) => {
    await insert(id);
    need(await until(() => received === id, 60000), `change ${id}`);
  };

  const release = await new Promise((begun) => local.transaction(() => new Promise(begun)));
  await deliver(2);
  const closed = local.transaction(async () => first.unsubscribe());
  if (table === 'busy') await deliver(3);
  release();
  await closed;
  if (table === 'control') await insert(3);

  await follow();
  await insert(4);
  need(await until(async () => (await ids()).includes(4), 60000), 'it is up to date');
  return (await ids()).length;
}

need((await rowsAfterReopening('control')) === 4, 'the control is wrong too');
const rows = await rowsAfterReopening('busy');
verdict([rows !== 4 && `PGlite is up to date with ${rows} of 4 rows`]);
