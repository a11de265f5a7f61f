// The `electric-schema` header grows with a table's columns, and the nginx.conf that docs/deployment.md gives operators
// keeps nginx's limit of 4 KB for a response's headers. So every first sync of a table of 50 ordinary columns gets a
// 502, which Electric's client retries for ever. HAProxy's limit of 16 KB is reached at about 200. docs/limits.md
// allows 1,599 columns.
import fs from 'node:fs';
import http from 'node:http';
import { Node, Postgres, Proc, dir, port, until } from '../lib.mjs';
import { need, projectFile, verdict } from './support.mjs';

const table = (count) =>
  `CREATE TABLE t${count} (id int PRIMARY KEY, ${Array.from({ length: count - 1 }, (_, i) => `custom_field_${i} varchar(255) NOT NULL`)});`;
const COUNTS = [10, 50, 300],
  pg = new Postgres();
await pg.database('app', COUNTS.map(table).join(''));
const node = new Node('node', pg.url('app'));
need(await node.healthy(), node.tail());
const [nginx, haproxy] = [port(), port()];
fs.mkdirSync(`${dir}/nginx`);
fs.writeFileSync(
  `${dir}/nginx/nginx.conf`,
  projectFile('tools/testing/testbed/src/nginx.conf')
    .replace('@servers@', `server 127.0.0.1:${node.port};`)
    .replace('@port@', nginx),
);
new Proc('nginx', 'nginx', [
  '-p',
  `${dir}/nginx`,
  '-c',
  'nginx.conf',
  '-e',
  'stderr',
  '-g',
  'daemon off; master_process off;',
]);
fs.writeFileSync(
  `${dir}/haproxy.cfg`,
  `${projectFile('tools/testing/testbed/src/haproxy.cfg')}    bind 127.0.0.1:${haproxy}\n    server a 127.0.0.1:${node.port}\n`,
);
new Proc('haproxy', 'haproxy', ['-db', '-n', 100, '-f', `${dir}/haproxy.cfg`]);

const status = (p, count) =>
  new Promise((resolve, reject) =>
    http
      .get(`http://127.0.0.1:${p}/v1/shape?table=t${count}&offset=-1`, { maxHeaderSize: 1 << 20 }, (r) =>
        resolve(r.resume().statusCode),
      )
      .on('error', reject),
  );
for (const count of COUNTS)
  need(
    await until(async () => (await status(node.port, count)) === 200, 10000),
    `the engine itself refuses ${count} columns`,
  );
const failures = [];
for (const [name, p] of Object.entries({ nginx, haproxy })) {
  need(await until(async () => (await status(p, 10)) === 200, 10000), `${name} did not start`);
  for (const count of COUNTS) {
    const got = await status(p, count);
    if (got !== 200) failures.push(`${name} gives ${got} for ${count} columns`);
  }
}
verdict([failures.length && `${failures.join(', ')}. The engine itself answers 200`]);
