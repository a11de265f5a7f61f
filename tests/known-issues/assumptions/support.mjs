// A small cluster with two serve nodes, behind nginx with the shipped configuration.
import fs from 'node:fs';
import http from 'node:http';
import { BIN, Postgres, Proc, dir, env, nats, port, until } from '../lib.mjs';
import { SECRET, broken } from '../common.mjs';

// The status of one request on a connection of its own, or 0 if there was no answer.
export const status = (port, path, body) =>
  new Promise((done) => {
    http
      .request(
        { host: '127.0.0.1', port, path, method: body ? 'POST' : 'GET', agent: false, timeout: 40000 },
        (response) =>
          response
            .on('error', () => {})
            .resume()
            .on('close', () => done(response.statusCode)),
      )
      .on('error', () => done(0))
      .on('timeout', function () {
        this.destroy();
      })
      .end(body);
  });
export const healthy = async (node) =>
  (await until(async () => (await status(node.port, '/v1/health')) === 200, 60000)) ||
  broken(`not healthy: ${node.tail(3)}`);
export const FIRST_SYNC = `/v1/shape?table=tasks&offset=-1&secret=${SECRET}`;

export async function clusterBehindNginx() {
  const pg = new Postgres(),
    db = await pg.database('app', `CREATE TABLE tasks (id int PRIMARY KEY); INSERT INTO tasks VALUES (1)`),
    bus = nats(1);
  const node = (name, roles) => {
    const own = port();
    return Object.assign(
      new Proc(name, BIN, [
        'serve',
        '--roles',
        roles,
        ...(roles === 'serve' ? [] : ['--database-url', pg.url('app')]),
        '--nats',
        bus.url,
        '--listen',
        `127.0.0.1:${own}`,
        '--peer-listen',
        `127.0.0.1:${port()}`,
        '--data-dir',
        `${dir}/${name}`,
        '--secret',
        SECRET,
        '--peer-secret',
        `peer-${SECRET}`,
        '--threads',
        2,
      ]),
      { port: own },
    );
  };
  const back = node('back', 'ingest,store'),
    serves = [node('first', 'serve'), node('second', 'serve')];
  for (const it of [back, ...serves]) await healthy(it);

  const front = port(),
    home = `${dir}/nginx`;
  fs.mkdirSync(home);
  fs.chmodSync(home, 0o777);
  fs.writeFileSync(
    `${home}/nginx.conf`,
    fs
      .readFileSync(`${env.PROJECT}/tools/testing/testbed/src/nginx.conf`, 'utf8')
      .replace('@port@', front)
      .replace('@servers@', serves.map((it) => `server 127.0.0.1:${it.port}${serverOptions()};`).join(' ')),
  );
  const nginx = new Proc('nginx', 'nginx', [
    '-p',
    home,
    '-c',
    'nginx.conf',
    '-e',
    'stderr',
    '-g',
    'daemon off; master_process off;',
  ]);
  if (!(await until(async () => (await status(front, FIRST_SYNC)) === 200, 30000)))
    broken(`no first sync through nginx: ${nginx.tail(3)}`);
  return { db, serves, nginx, front };
}

// A server's line has no options, unless the documents come to ask for these.
function serverOptions() {
  const manual = fs.readFileSync(`${env.PROJECT}/docs/deployment.md`, 'utf8');
  return [...new Set(manual.match(/\b(max_fails|fail_timeout)=\w+/g))].map((option) => ` ${option}`).join('');
}
