// pglite-sync, with the `onError` that every other library is given, starts again from offset=-1 after a response that
// is cut short, and ignores the rows that it is then sent. The lost change never arrives, while later ones do, so it
// shows a state that Postgres never had. Without an onError it stops for good. docs/compatibility.md admits both. The
// control has the fetchClient that that page gives.
import net from 'node:net';
import { Node, Postgres, port, sleep, until } from '../lib.mjs';
import { libraries, need, verdict } from './support.mjs';

const [{ PGlite }, { electricSync }] = await libraries('@electric-sql/pglite', '@electric-sql/pglite-sync');
process.removeAllListeners('unhandledRejection').on('unhandledRejection', () => {});

const pg = new Postgres(),
  db = await pg.database(
    'app',
    `CREATE TABLE tasks (id int PRIMARY KEY, title text); INSERT INTO tasks VALUES (1, 'first'), (2, 'revoked')`,
  );
const node = new Node('node', pg.url('app'), ['--no-compression']);
need(await node.healthy(), node.tail());
const local = await PGlite.create({ extensions: { electric: electricSync() } });
const ids = async (table) =>
  (await local.query(`SELECT id FROM ${table} ORDER BY id`)).rows.map((row) => row.id).join();

// Each client's network cuts the body of the first response that has a delete.
async function follow(table, options) {
  const p = port();
  let hasCut = false;
  net
    .createServer((client) => {
      const server = net.connect(node.port, '127.0.0.1');
      for (const s of [client, server]) s.on('error', () => {});
      client.pipe(server);
      server.on('data', (data) => {
        const at = data.indexOf('"delete"');
        if (at < 0 || hasCut) return client.write(data);
        hasCut = true;
        client.end(data.subarray(0, at));
        server.destroy();
      });
    })
    .listen(p, '127.0.0.1');
  await local.exec(`CREATE TABLE ${table} (id int PRIMARY KEY, title text)`);
  await local.electric.syncShapeToTable({
    shape: { url: `http://127.0.0.1:${p}/v1/shape`, params: { table: 'tasks' }, ...options },
    table,
    primaryKey: ['id'],
    shapeKey: table,
    onError() {},
  });
  need(await until(async () => (await ids(table)) === '1,2', 20000), 'a first sync');
}

await follow('control', {
  fetchClient: async (...request) => {
    const response = await fetch(...request);
    return new Response(await response.arrayBuffer(), response);
  },
});
await follow('retrying', { onError: () => ({}) });
await follow('plain', {});

await sleep(1000);
await db.query('DELETE FROM tasks WHERE id = 2');
await sleep(3000);
await db.query(`INSERT INTO tasks VALUES (3, 'later')`);
need(await until(async () => (await ids('control')) === '1,3', 15000), 'the control is wrong too');
const isRight = await until(async () => (await ids('retrying')) === '1,3', 5000);
verdict([
  !isRight &&
    `with an onError PGlite has the rows ${await ids('retrying')}, and without one ${await ids('plain')}. Postgres has 1,3`,
]);
