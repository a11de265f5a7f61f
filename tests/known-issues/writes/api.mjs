// The application's API, as the tutorial has it, in a process of its own: node api.mjs PORT DATABASE_URL JWT_SECRET
import http from 'node:http';
import { pathToFileURL } from 'node:url';
import { jwtVerify } from 'jose';
import pg from 'pg';
const { applyWrite, Refusal } = await import(pathToFileURL(`${process.env.SHAREDVIEW_CLIENT}/dist/server.js`));
const [port, connectionString, secret] = process.argv.slice(2),
  key = new TextEncoder().encode(secret);
const pool = new pg.Pool({ connectionString }).on('error', () => {});

let outages = 0;
// Stands for a call to another service, which fails as often as POST /outages/N has said.
const anotherService = async () => {
  if (outages-- > 0) throw new Error('another service is down');
};
const record = (database, user, mark) =>
  database.query('INSERT INTO applied (user_id, mark) VALUES ($1, $2)', [user, mark]);
async function addTo(database, { id, by, tell }, user) {
  const { rowCount } = await database.query('SELECT FROM notes WHERE id = $1 AND user_id = $2', [id, user]);
  if (rowCount === 0) throw new Refusal('That is not one of your notes.');
  if (tell) await anotherService();
  await database.query('UPDATE notes SET count = count + $2 WHERE id = $1', [id, by]);
}
const handlersFor = (claims) => ({
  async add(database, { id, title }, user) {
    await database.query('INSERT INTO notes (id, user_id, space, title) VALUES ($1, $2, $3, $4)', [
      id,
      user,
      claims.org_id ?? user,
      title,
    ]);
    await record(database, user, `add ${id}`);
  },
  async rename(database, { id, title }, user) {
    await database.query('UPDATE notes SET title = $3 WHERE id = $1 AND user_id = $2', [id, user, title]);
    await record(database, user, `rename ${title}`);
  },
  async remove(database, { id }, user) {
    await database.query('DELETE FROM notes WHERE id = $1 AND user_id = $2', [id, user]);
    await record(database, user, `remove ${id}`);
  },
  async append(database, { id, mark, refuse }, user) {
    await database.query('UPDATE notes SET title = title || $3 WHERE id = $1 AND user_id = $2', [id, user, ` ${mark}`]);
    await record(database, user, mark);
    if (refuse) throw new Refusal('no');
  },
  count: addTo,
  countTogether: (database, items, user) => Promise.all(items.map((item) => addTo(database, item, user))),
  async countInTurn(database, items, user) {
    for (const item of items) await addTo(database, item, user);
  },
  // Each script defines the function that it needs.
  call: (database, args, user) => database.query('SELECT handle($1, $2::jsonb)', [user, JSON.stringify(args)]),
});

http
  .createServer(async (request, response) => {
    const answer = (status) => response.writeHead(status).end();
    if (request.url.startsWith('/outages/')) {
      outages = Number(request.url.split('/')[2]);
      return answer(204);
    }
    if (request.method !== 'POST') return answer(200);
    const claims = await jwtVerify(request.headers.authorization?.replace('Bearer ', ''), key).then(
      ({ payload }) => payload,
      () => null,
    );
    if (!claims) return answer(401);
    try {
      const pieces = [];
      for await (const piece of request) pieces.push(piece);
      await applyWrite(pool, claims.sub ?? claims.user_id, JSON.parse(Buffer.concat(pieces)), handlersFor(claims));
      answer(204);
    } catch (error) {
      console.error(error.code ?? '', error.message);
      answer(500);
    }
  })
  .listen(Number(port), '127.0.0.1');
