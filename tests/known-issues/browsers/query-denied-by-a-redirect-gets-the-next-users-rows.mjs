// A proxy denies a user whose session has ended by redirecting to its sign-in page, as many frameworks do. The client takes that for a
// passing fault and keeps asking. When somebody else signs in, the query fills with their rows, under the former `user` and with no `refresh()`.
// A denial by a 401 ends the query for just that reason. Promises N3 and N26.
import http from 'node:http';
import { Postgres, port } from '../lib.mjs';
import { Guarded, SECRET } from '../common.mjs';
import { SCHEMA, broken, need, until, verdict } from '../writes/support.mjs';
import { connect } from './support.mjs';

const pg = new Postgres({ shared_buffers: '32MB' });
await pg.database('app', `${SCHEMA} INSERT INTO notes VALUES (1, 'ada', '', 'of ada'), (2, 'ben', '', 'of ben')`);
const engine = await new Guarded('engine', pg.url('app'), undefined, ['--ticket-lifetime', '2s']).ready();

// Returns the titles that Ada's query has once Ben has the cookie.
async function signOutAndIn(deny) {
  let cookie = 'ada';
  const proxyPort = port();
  http
    .createServer(async (request, response) => {
      if (request.url === '/sign-in') return response.end('<!doctype html>Sign in');
      if (!cookie) return deny(response).end();
      const given = Object.fromEntries(new URLSearchParams(request.url.split('?')[1])),
        chosen = { table: 'notes', where: `user_id = '${cookie}'`, secret: SECRET, ticket_for: cookie },
        { status, headers, text } = await engine.get('/v1/shape', { ...given, ...chosen });
      response.writeHead(
        status,
        Object.fromEntries([...headers].filter(([name]) => /^(electric|sharedview)/.test(name))),
      );
      response.end(text);
    })
    .listen(proxyPort, '127.0.0.1');
  const client = connect({ engine }, {}, { token: undefined, user: () => 'ada' }),
    notes = client.query({ url: `http://127.0.0.1:${proxyPort}/notes` });
  await notes.ready;
  cookie = undefined;
  await need('the query was not denied', () => notes.status === 'error');
  cookie = 'ben';
  await until(() => notes.rows.length > 0, 8000);
  return notes.rows.map((row) => row.title).join();
}

const control = await signOutAndIn((response) => response.writeHead(401));
if (control) broken(`after a 401, the query has the note ${control}`);
const titles = await signOutAndIn((response) => response.writeHead(302, { location: '/sign-in' }));
verdict(titles && `after a redirect to the sign-in page, Ada's query has the note ${titles}`);
