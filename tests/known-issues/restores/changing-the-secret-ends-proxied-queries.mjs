// Changing --secret empties every query that goes through a proxy, for good, where a refetch is promised.
// A node takes one secret, so the nodes and the proxy differ for a moment, whichever is changed first. A client that asks in that
// moment gets the engine's 401 twice within a second, drops its rows, and never asks again, though all is well soon afterwards.
// Promise: guarantee 3 and CHANGELOG.md, "changing the secret makes every client download its rows again"; docs/guarantees.md,
// "an operator's mistake is a 503", and new credentials cause no lasting stall.
// Trigger: the engine is restarted with a new secret, and the proxy gets it 4 s later.
// Control: the proxy gets it while the engine is stopped, which a cluster that is restarted a node at a time cannot offer.
// Cause: the engine answers a proxy's wrong secret with 401, which the client takes for a verdict on its user. Network.#renew
// (clients/typescript/src/network.ts) and Core.#takeRefusal (core.ts) end the query, and only a new token or `refresh()` revives it.
import http from 'node:http';
import { SCHEMA, SECRET, app, broken, node, port, postgres, sleep, started, until, verdict } from './support.mjs';
const pg = postgres(),
  db = await pg.database('app', SCHEMA),
  flags = (secret) => ['--secret', secret, '--ticket-lifetime', '5m'];
let engine = await started(node('engine', pg.url('app'), flags(SECRET))),
  proxysSecret = SECRET;
const proxyPort = port();
http
  .createServer(async (request, response) => {
    try {
      const query = new URL(request.url, engine.url).searchParams;
      for (const [name, value] of Object.entries({
        table: 'issues',
        where: 'id = 1',
        secret: proxysSecret,
        ticket_for: 'ada',
      }))
        query.set(name, value);
      const answer = await fetch(`${engine.url}/v1/shape?${query}`),
        body = await answer.text();
      response
        .writeHead(
          answer.status,
          Object.fromEntries(
            [...answer.headers].filter(([name]) => /^(electric|sharedview|content-type|retry-after)/.test(name)),
          ),
        )
        .end(body);
    } catch {
      response.writeHead(502).end();
    }
  })
  .listen(proxyPort, '127.0.0.1');
const open = (user) =>
  app(user, engine.url, null, { names: [], token: undefined, user: () => user }).client.query({
    url: `http://127.0.0.1:${proxyPort}/issues`,
  });
async function follows(query) {
  const title = await db.one(`UPDATE issues SET title = title || '!' WHERE id = 1 RETURNING title`);
  return until(() => query.status === 'live' && query.rows[0]?.title === title, 30000);
}
async function change(secret, delay) {
  await engine.kill('SIGTERM');
  if (!delay) proxysSecret = secret;
  engine = await started(node('engine', pg.url('app'), flags(secret), engine.place));
  await sleep(delay);
  proxysSecret = secret;
}

const query = open('ada'),
  state = () => `${query.status} with ${query.rows.length} rows (${query.error?.message})`;
if (!(await follows(query))) broken(`the first sync: ${state()}`);
await change('second-secret-0123456789', 0);
if (!(await follows(query))) broken(`the control: ${state()}`);
await change('third-secret-0123456789', 4000);
if (!(await follows(open('bob')))) broken('a new client is not served');
verdict(!(await follows(query)) && `30 s after the change was complete, the open query is ${state()}`);
