// A proxy sets the whole query, and passes the client's other parameters on. It gives a free user the top row, and a paying one the top
// three. A user who starts paying today sends `grows_from` with their old handle, and reads rows that were deleted before they paid.
//
// Promise: a proxy's "clients get only what the proxy allows", and "a client cannot read from before its stream began" (SECURITY.md).
// Trigger: the proxy restricts by `limit`, and does not remove `grows_from`. Only docs/protocol.md says that it must.
// Control: an ordinary first sync of the larger window.
// Cause: `SmallerWindow::admit` in crates/http/src/electric/growth.rs seals the larger window at the smaller one's offset, however old.
import http from 'node:http';
import { Guarded, SECRET, application, broken, port, sleep, sync, verdict } from './support.mjs';
const { db, node } = await application(
  `CREATE TABLE tips (id int PRIMARY KEY, body text); INSERT INTO tips VALUES (1, 'free'), (2, 'withdrawn'), (3, 'paid'), (4, 'paid too')`,
);
let limit = 1;
const p = port(),
  proxy = { url: `http://127.0.0.1:${p}`, get: Guarded.prototype.get };
await new Promise((listening) =>
  http
    .createServer(async (request, response) => {
      const query = new URL(request.url, proxy.url).searchParams;
      for (const [name, value] of Object.entries({
        table: 'tips',
        where: 'true',
        columns: 'id,body',
        order_by: 'id',
        limit,
        secret: SECRET,
      }))
        query.set(name, value);
      const r = await fetch(`${node.url}/v1/shape?${query}`);
      response
        .writeHead(
          r.status,
          [...r.headers].filter(([name]) => /^(electric|sharedview)-/.test(name)),
        )
        .end(await r.text());
    })
    .listen(p, '127.0.0.1', listening),
);
const free = await sync(proxy, '/tips');
if (free.shown !== '[1]') broken(`the free user got ${free.shown}`);
await db.query('DELETE FROM tips WHERE id = 2');
await sleep(15000);
limit = 3;
const honest = await sync(proxy, '/tips');
if (honest.shown !== '[1,3,4]' || honest.seen.includes('withdrawn')) broken(`the control got ${honest.shown}`);
verdict(
  (await proxy.get('/tips', { grows_from: 1, handle: free.handle, offset: free.offset })).text.includes('withdrawn') &&
    'the user read a row that was outside their limit of 1, and was deleted 15 s before the limit became 3',
);
