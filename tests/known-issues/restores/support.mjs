// What the scripts in this folder share: a small issue tracker, the project's own client with a SQLite store, and backups.
import { execFileSync } from 'node:child_process';
import fs from 'node:fs';
import net from 'node:net';
import path from 'node:path';
import { createRequire } from 'node:module';
import { pathToFileURL } from 'node:url';
import pgLibrary from 'pg';
import WebSocket from 'ws';
import { BIN, dir, env, port, until } from '../lib.mjs';
import { JWT_SECRET, SECRET, broken, nodeOf, postgres, run, started, token } from '../operator/support.mjs';
export * from '../operator/support.mjs';
export { BIN, dir, env, nats, port, sleep, until } from '../lib.mjs';

const built = (name) => import(pathToFileURL(`${env.SHAREDVIEW_CLIENT}/dist/${name}.js`));
const [{ createClient }, { sqliteStore }, { createWrites }, { applyWrite }] = await Promise.all(
  ['index', 'sqlite', 'writes', 'server'].map(built),
);
const { Database } = createRequire(`${env.SHAREDVIEW_CLIENT}/package.json`)('node-sqlite3-wasm');
export const need = async (what, f, ms = 30000) =>
  (await until(f, ms)) || broken(typeof what === 'function' ? await what() : what);

export const SCHEMA = `
  CREATE TABLE members (user_id text, team_id int, PRIMARY KEY (user_id, team_id)); CREATE INDEX ON members (team_id);
  CREATE TABLE issues (id int PRIMARY KEY, team_id int NOT NULL, title text NOT NULL, status text NOT NULL, points int NOT NULL, is_private bool NOT NULL);
  CREATE TABLE comments (id int PRIMARY KEY, team_id int NOT NULL, issue_id int NOT NULL, body text NOT NULL);
  CREATE INDEX ON issues (team_id); CREATE INDEX ON comments (team_id); CREATE INDEX ON comments (issue_id);
  CREATE TABLE applied (number bigserial PRIMARY KEY, user_id text, mark text);
  CREATE TABLE writers (user_id text, writer text, PRIMARY KEY (user_id, writer),
    number int NOT NULL DEFAULT 0, refusals jsonb NOT NULL DEFAULT '{}', written_at timestamptz NOT NULL DEFAULT now());
  INSERT INTO members SELECT u, t FROM unnest('{ada,bob,cy}'::text[]) u, generate_series(1, 2) t;
  INSERT INTO issues SELECT n, n % 3, 'issue ' || n, 's' || n % 4, n * 7 % 101, n % 10 = 0 FROM generate_series(1, 2100) n;
  INSERT INTO comments SELECT n, (n % 2100 + 1) % 3, n % 2100 + 1, 'comment ' || n FROM generate_series(1, 6300) n;`;
const MINE = 'team_id IN (SELECT m.team_id FROM members m WHERE m.user_id = $1)';
const shape = (name, where) =>
  `[shapes.${name}]\ntable = "${name}"\nwhere = "${where}"\nparams = [{ claim = "sub" }]\n`;
export const shapes = ({ isTight = false, hasRelations = true } = {}) =>
  shape('issues', MINE + (isTight ? ' AND NOT is_private' : '')) +
  (hasRelations ? '[shapes.issues.relations]\ncomments = { shape = "comments", on = { id = "issue_id" } }\n' : '') +
  shape('comments', MINE) +
  shape('writers', 'user_id = $1');
export const SHAPES_FILE = path.join(dir, 'shapes.toml');
export const setShapes = (options) => fs.writeFileSync(SHAPES_FILE, shapes(options));
export const access = (secret = SECRET) => ['--secret', secret, '--jwt-secret', JWT_SECRET, '--shapes', SHAPES_FILE];

// Each query of the shape `issues`, the SQL for its answer, and what is compared of each row.
const line = (row) => `${row.id}|${row.title}|${row.points}`,
  LINE = `concat_ws('|', id, title, points)`;
export const QUERIES = {
  plain: { sql: `SELECT ${LINE} FROM visible`, line },
  narrowed: {
    options: { where: 'status = $1', values: ['s1'] },
    sql: `SELECT ${LINE} FROM visible WHERE status = 's1'`,
    line,
  },
  window: {
    options: { orderBy: 'points DESC, id DESC', limit: 20 },
    sql: `SELECT ${LINE} FROM visible ORDER BY points DESC, id DESC LIMIT 20`,
    line,
  },
  aggregate: {
    options: { groupBy: ['status'], select: { n: 'count(*)', total: 'sum(points)', most: 'max(points)' } },
    sql: `SELECT concat_ws('|', status, count(*), sum(points), max(points)) FROM visible GROUP BY status`,
    line: (row) => `${row.status}|${row.n}|${row.total}|${row.most}`,
  },
  related: {
    options: { orderBy: 'points DESC, id DESC', limit: 10, include: { comments: { orderBy: 'id DESC', limit: 2 } } },
    sql: `SELECT id || ':' || array_to_string(ARRAY(SELECT body FROM comments c WHERE c.issue_id = visible.id ORDER BY c.id DESC LIMIT 2), ',') FROM visible ORDER BY points DESC, id DESC LIMIT 10`,
    line: (row) => `${row.id}:${row.comments?.map((it) => it.body)}`,
  },
};

// The application's API. While `isCut`, it gives no answer.
export function api(url) {
  const it = {
    isCut: false,
    use(url) {
      it.pool = new pgLibrary.Pool({ connectionString: url, maxUses: 1 }).on('error', () => {});
    },
  };
  it.use(url);
  const handlers = {
    async append(db, { id, mark }, user) {
      await db.query(`UPDATE issues SET title = title || ' ' || $2 WHERE id = $1`, [id, mark]);
      await db.query('INSERT INTO applied (user_id, mark) VALUES ($1, $2)', [user, mark]);
    },
  };
  it.send = async (user, write) => {
    if (it.isCut) throw new Error('offline');
    return new Response(null, {
      status: await applyWrite(it.pool, user, write, handlers).then(
        () => 204,
        () => 500,
      ),
    });
  };
  return it;
}

// One run of the application on a user's device. The file of saved rows and writes outlasts it.
export function app(user, url, backend, { names = Object.keys(QUERIES), file = user, ...options } = {}) {
  const database = new Database(path.join(dir, `${file}.sqlite`)),
    it = { user, errors: [], isCut: false };
  database.exec('PRAGMA synchronous = off');
  it.client = createClient({
    url,
    WebSocket,
    token: () => token(user),
    store: sqliteStore((sql, values) => database.all(sql, values)),
    onError: (error) => it.errors.push(`${error}`),
    ...options,
  });
  if (backend)
    it.writes = createWrites(it.client, {
      send: async (write) => {
        if (it.isCut) throw new Error('offline');
        return backend.send(user, write);
      },
      guesses: {
        append(tables, { id, mark }) {
          const row = tables.get('issues', { id });
          if (row) tables.update('issues', { id, title: `${row.title} ${mark}` });
        },
      },
    });
  it.queries = Object.fromEntries(names.map((name) => [name, it.client.query('issues', QUERIES[name].options)]));
  it.close = async () => {
    await it.client.saved();
    await it.client.close();
    database.close();
  };
  // How each query differs from Postgres's answer.
  it.differences = async (db, isTight) => {
    const found = [];
    for (const [name, query] of Object.entries(it.queries)) {
      const { sql, line, options } = QUERIES[name];
      const want = (
        await db.query({
          rowMode: 'array',
          text: `WITH visible AS (SELECT * FROM issues WHERE ${MINE}${isTight ? ' AND NOT is_private' : ''}) ${sql}`,
          values: [user],
        })
      ).rows.flat();
      const have = query.rows.map(line);
      if (!options?.orderBy) for (const rows of [want, have]) rows.sort();
      if (query.status !== 'live')
        found.push({
          name,
          status: query.status,
          text: `${name} is ${query.status}${query.error ? ` (${query.error.status} ${query.error.message})` : ''}`,
        });
      else if (`${have}` !== `${want}`)
        found.push({
          name,
          status: 'live',
          text: `${name} is live with ${have.length} rows, such as ${have.find((row) => !want.includes(row))}, where Postgres has ${want.length}`,
        });
    }
    return found;
  };
  it.agrees = (db, isTight, ms = 30000) =>
    until(async () => !it.writes?.pending.length && !(await it.differences(db, isTight)).length, ms, 100);
  it.describe = async (db, isTight) =>
    [
      ...(await it.differences(db, isTight)).map((d) => d.text),
      ...(it.writes?.pending.length
        ? [`${it.writes.pending.length} writes pending (${it.writes.error?.message})`]
        : []),
    ].join('; ');
  return it;
}

// Passes each new connection to the next of `targets`, as a balancer or a host name does.
export async function balancer(targets) {
  const it = { port: port(), targets };
  let turn = 0;
  const server = net.createServer((near) => {
    const far = net.connect(it.targets[turn++ % it.targets.length], '127.0.0.1');
    for (const [a, b] of [
      [near, far],
      [far, near],
    ]) {
      a.setNoDelay(true);
      a.on('error', () => b.destroy())
        .on('close', () => b.end())
        .pipe(b);
    }
  });
  await new Promise((resolve) => server.listen(it.port, '127.0.0.1', resolve));
  return Object.assign(it, { url: `http://127.0.0.1:${it.port}` });
}

export function asPostgres(pg, command, ...args) {
  const [first, ...rest] = [...pg.as, command, ...args.map(String)];
  return `${execFileSync(first, rest, { cwd: shelf(), stdio: 'pipe' })}`;
}
export function shelf(name = '') {
  const folder = path.join(dir, 'shelf');
  if (!fs.existsSync(folder)) {
    fs.mkdirSync(folder);
    fs.chmodSync(folder, 0o777);
  }
  return path.join(folder, name);
}
export const archiving = (settings = {}) =>
  postgres({
    archive_mode: 'on',
    archive_command: `gzip -1 < %p > ${shelf()}/%f.gz`,
    restore_command: `gunzip < ${shelf()}/%f.gz > %p`,
    ...settings,
  });
export function backUp(pg, name = 'base') {
  asPostgres(
    pg,
    `${pg.bin}/pg_basebackup`,
    '-h',
    '127.0.0.1',
    '-p',
    pg.port,
    '-U',
    'admin',
    '-c',
    'fast',
    '--no-sync',
    '-D',
    shelf(name),
  );
}
// Puts a base backup in the place of the data directory. With `recovery`, which is settings, it goes on from the archive.
export function restore(pg, recovery, name = 'base') {
  pg.stop('fast');
  fs.rmSync(pg.data, { recursive: true });
  execFileSync('cp', ['-a', shelf(name), pg.data]);
  if (recovery) {
    fs.writeFileSync(`${pg.data}/recovery.signal`, '');
    fs.appendFileSync(
      `${pg.data}/postgresql.conf`,
      Object.entries(recovery)
        .map(([k, v]) => `${k} = '${v}'\n`)
        .join(''),
    );
  }
  pg.start();
}
export const node = (label, url, flags = access(), place, binary = BIN) => {
  const it = nodeOf(binary, label, url, flags, place);
  return Object.assign(it, { url: `http://127.0.0.1:${it.port}` });
};

// The steps for going back in docs/operations.md. Returns the node that takes the place of `engine`.
export async function goBack(engine, url, binary, flags = access()) {
  await engine.kill('SIGTERM');
  if (!binary) broken('RELEASED must name the binary of the previous release');
  const { code, err } = await run(BIN, ['uninstall', '--database-url', url]);
  if (code) broken(`uninstall failed: ${err}`);
  fs.rmSync(engine.data, { recursive: true });
  setShapes({ hasRelations: binary === BIN });
  return started(node(engine.name, url, flags, engine.place, binary));
}
