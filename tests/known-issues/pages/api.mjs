// An application's API, in a process of its own: node api.mjs PORT DATABASE_URL
// The token's `sub` is taken on trust.
import http from 'node:http';
import { pathToFileURL } from 'node:url';
import pg from 'pg';

const { applyWrite } = await import(pathToFileURL(`${process.env.SHAREDVIEW_CLIENT}/dist/server.js`));
const [port, connectionString] = process.argv.slice(2),
  pool = new pg.Pool({ connectionString }).on('error', () => {});
const INSERT = 'INSERT INTO notes (id, user_id, title) VALUES ($1, $2, $3)';

const handlers = {
  add: (database, { id }, user) => database.query(INSERT, [id, user, id]),
  rename: (database, { id, title }) => database.query('UPDATE notes SET title = $2 WHERE id = $1', [id, title]),
  // Objection throws an error of its own, which has Postgres's as its `nativeError`.
  addByModel: (database, { id, field }, user) =>
    database.query(INSERT, [id, user, id]).catch((error) => {
      throw Object.assign(new Error('UniqueViolationError'), { [field]: error });
    }),
};

http
  .createServer(async (request, response) => {
    if (request.method !== 'POST') return response.end();
    const { sub } = JSON.parse(Buffer.from(request.headers.authorization.split('.')[1], 'base64url')),
      write = JSON.parse(Buffer.concat(await request.toArray()));
    await applyWrite(pool, sub, write, handlers).catch((error) => {
      console.error(error.message);
      response.statusCode = 500;
    });
    response.end();
  })
  .listen(Number(port), '127.0.0.1');
