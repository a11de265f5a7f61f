// A named shape has `$1 = ANY (reader_ids) AND label = $2`, where $1 is a claim, reader_ids has a GIN index, and $2
// comes from the client. The planner takes every derived key for the client's choice, and so looks rows up by the
// label. The client then makes the engine read other people's rows, and can tell how many have a label. That breaks
// SECURITY.md's "they cannot choose which rows the engine reads, provided that the shape lets it look rows up by a
// claim".
import fs from 'node:fs';
import path from 'node:path';
import { SignJWT } from 'jose';
import { Postgres, Node, Proc, BIN, dir, port } from '../lib.mjs';

const NAME = 'client-chooses-rows-despite-an-array-claim',
  KEY = 'k'.repeat(40);
const end = (code, text) => {
  console.log(text);
  process.exit(code);
};
process.on('uncaughtException', (e) => end(2, `set-up failed: ${e.stack}`));

// Most labels are rare. User 7 has 20,000 documents with the label `merger`, and users 1 and 2 can read none of them.
const pg = new Postgres();
await pg.database(
  'app',
  `CREATE TABLE docs (id int PRIMARY KEY, owner int, reader_ids int[], label text, body text);
  INSERT INTO docs SELECT i, i % 1000, ARRAY[i % 1000], 'label ' || i, '' FROM generate_series(1, 60000) i;
  INSERT INTO docs SELECT i, 7, '{7}', 'merger', repeat('x', 200) FROM generate_series(60001, 80000) i;
  CREATE INDEX ON docs (owner); CREATE INDEX ON docs USING gin (reader_ids); CREATE INDEX ON docs (label); ANALYZE`,
);
const shapes = path.join(dir, 'shapes.toml'),
  params = 'params = [{ claim = "sub" }, { request = "label" }]';
fs.writeFileSync(
  shapes,
  `[limits]\nsource_bytes_per_user = "1MiB"
[shapes.owned]\ntable = "docs"\nwhere = "owner = $1 AND label = $2"\n${params}
[shapes.readable]\ntable = "docs"\nwhere = "$1 = ANY (reader_ids) AND label = $2"\n${params}\n`,
);
// The harness's Node always passes --insecure, which cannot be combined with named shapes.
const listen = port(),
  node = new Proc('node', BIN, [
    'serve',
    '--database-url',
    pg.url('app'),
    '--listen',
    `127.0.0.1:${listen}`,
    '--data-dir',
    path.join(dir, 'node'),
    '--secret',
    's'.repeat(20),
    '--shapes',
    shapes,
    '--named-shapes-only',
    '--jwt-secret',
    KEY,
  ]);
Object.assign(node, { port: listen, get: Node.prototype.get, healthy: Node.prototype.healthy });
if (!(await node.healthy())) end(2, `set-up failed: ${node.tail()}`);

// The user syncs the label, of which they may read no row, and then a label that nobody has. A 429 shows that over 1
// MiB was read for them.
async function statuses(sub, shape) {
  const token = await new SignJWT({ sub })
      .setProtectedHeader({ alg: 'HS256' })
      .setExpirationTime('1h')
      .sign(Buffer.from(KEY)),
    seen = [];
  for (const label of ['merger', 'nobody has this']) {
    const r = await fetch(
      `http://127.0.0.1:${listen}/v1/shapes/${shape}?${new URLSearchParams({ offset: '-1', label })}`,
      { headers: { authorization: `Bearer ${token}` } },
    );
    if ((await r.text()).includes('"value"')) end(1, `FAIL ${NAME}: user ${sub} was sent a row`);
    seen.push(r.status);
  }
  return seen.join();
}

const control = await statuses('1', 'owned'),
  array = await statuses('2', 'readable');
console.log(`with owner = $1: ${control}. With $1 = ANY (reader_ids): ${array}`);
if (control !== '200,200') end(2, 'set-up failed: the control did not pass');
if (array !== '200,200')
  end(
    1,
    `FAIL ${NAME}: a user with 60 small rows made the engine read over 1 MiB of another user's (statuses ${array}); it should look rows up by the claim, as it does for owner = $1`,
  );
end(0, `ok ${NAME}`);
