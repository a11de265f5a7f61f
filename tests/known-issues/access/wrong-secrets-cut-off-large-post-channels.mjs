// After a stranger's wrong secrets, a client at the same address (a balancer's) waits a second before its secret is
// checked. Meanwhile the node goes on reading the body of its POST /v1/channel, charges it as anonymous, and closes it
// at 256 KiB. So a channel of some hundreds of shapes can never open. That breaks "a client that has the right secret
// ... is never refused", and "they cannot keep other clients out" (SECURITY.md).
import http from 'node:http';
import { Postgres } from '../lib.mjs';
import { Engine, SECRET, setUpFailed, verdict } from './support.mjs';

const pg = new Postgres();
await pg.database('app', 'CREATE TABLE t (id int PRIMARY KEY)');
const node = await new Engine('node', pg.url('app')).ready(),
  query = { secret: SECRET, table: 't' },
  { handle, offset } = await node.sync('/v1/shape', query);
// 760 shapes, in frames of just under 32,000 characters, as the package sends them.
const shapes = (frame) =>
  Array.from({ length: 190 }, (_, i) => ({
    id: frame * 190 + i,
    url: `/v1/shape?${new URLSearchParams(query)}`,
    handle,
    offset,
  }));
const body = Array.from({ length: 4 }, (_, frame) =>
  JSON.stringify({ type: 'open', shapes: shapes(frame), more: frame < 3 }),
).join('\n');
const ask = (where, text) =>
  new Promise((ok) =>
    http
      .request(node.url + where, { method: text ? 'POST' : 'GET', headers: { connection: 'close' } }, (r) => {
        ok(r.statusCode);
        r.destroy();
      })
      .on('error', () => ok('cut off'))
      .end(text),
  );

if ((await ask('/v1/channel', body)) !== 200) setUpFailed('the channel does not open when nobody is guessing');
await Promise.all(Array.from({ length: 60 }, () => ask('/v1/shape?secret=wrong')));
const answers = [];
while (answers.length < 5) answers.push(await ask('/v1/channel', body));
verdict(
  answers.some((it) => it !== 200) &&
    `after a stranger's 60 wrong secrets, a channel of 760 shapes (${body.length} bytes) with the right secret got: ${answers.join(', ')}. It may wait, but must open`,
);
