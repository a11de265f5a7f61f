// What the scripts in this folder share: Postgres, an engine, the API's process, a site that serves the built client, and Chromium.
import { fork } from 'node:child_process';
import crypto from 'node:crypto';
import fs from 'node:fs';
import http from 'node:http';
import path from 'node:path';
import { createRequire } from 'node:module';
import { fileURLToPath, pathToFileURL } from 'node:url';
import { Postgres, Proc, atExit, dir, env, port, until } from '../lib.mjs';
import { Guarded, JWT_SECRET, broken } from '../common.mjs';
export { broken, verdict } from '../common.mjs';
export { sleep, until } from '../lib.mjs';

export const fromClient = createRequire(`${env.SHAREDVIEW_CLIENT}/package.json`);
export const built = (name) => import(pathToFileURL(`${env.SHAREDVIEW_CLIENT}/dist/${name}.js`));
export const need = async (what, f, ms = 20000) => (await until(f, ms)) || broken(what);
export function sign(claims) {
  const part = (it) => Buffer.from(JSON.stringify(it)).toString('base64url');
  const text = `${part({ alg: 'HS256', typ: 'JWT' })}.${part({ exp: Math.ceil(Date.now() / 1000 + 3600), ...claims })}`;
  return `${text}.${crypto.createHmac('sha256', JWT_SECRET).update(text).digest('base64url')}`;
}

export const SCHEMA = `
  CREATE TABLE notes (id text PRIMARY KEY, user_id text NOT NULL, space text NOT NULL, title text NOT NULL, count int NOT NULL DEFAULT 0);
  CREATE INDEX ON notes (user_id); CREATE INDEX ON notes (space);
  CREATE TABLE applied (number bigserial PRIMARY KEY, user_id text, mark text);
  CREATE TABLE writers (user_id text, writer text, PRIMARY KEY (user_id, writer),
    number int NOT NULL DEFAULT 0, refusals jsonb NOT NULL DEFAULT '{}', written_at timestamptz NOT NULL DEFAULT now());`;
export const shape = (name, table, column, claim) =>
  `[shapes.${name}]\ntable = "${table}"\nwhere = "${column} = $1"\nparams = [{ claim = "${claim}" }]\n`;
export const SHAPES = shape('notes', 'notes', 'user_id', 'sub') + shape('writers', 'writers', 'user_id', 'sub');

export const guesses = () => ({
  add: (tables, note) => tables.insert('notes', { ...note, count: 0 }),
  rename: (tables, note) => tables.update('notes', note),
  remove: (tables, note) => tables.delete('notes', note),
  append(tables, { id, mark }) {
    const note = tables.get('notes', { id });
    if (note) tables.update('notes', { id, title: `${note.title} ${mark}` });
  },
  count(tables, { id, by }) {
    const note = tables.get('notes', { id });
    if (note) tables.update('notes', { id, count: note.count + by });
  },
  countTogether() {},
  countInTurn() {},
  call() {},
});
const PAGE = `<!doctype html><link rel="icon" href="data:,"><script type="module">
  import { createClient } from '/dist/index.js'; import { indexedDbStore } from '/dist/indexeddb.js'; import { createWrites } from '/dist/writes.js';
  window.start = (options) => { Object.assign(window, { session: options, errors: [], refusals: [] });
    window.client = createClient({ url: options.url, token: () => session.token, ...('user' in options && { user: () => session.user }),
      store: indexedDbStore(), onError: (error) => errors.push(String(error)) });
    window.writes = createWrites(client, { url: '/api/write', guesses: (${guesses})(), ...(options.author && { author: () => session.author }) });
    writes.onRefusal((refusal) => refusals.push(refusal.message));
    window.notes = client.query('notes'); };
</script>`;

export async function startApi(url, label = 'api') {
  const p = port();
  const api = Object.assign(
    new Proc(label, process.execPath, [fileURLToPath(new URL('api.mjs', import.meta.url)), p, url, JWT_SECRET]),
    { port: p, url: `http://127.0.0.1:${p}` },
  );
  await need('the API did not start', async () => (await fetch(api.url)).ok);
  return api;
}

// It passes /api on to the API. While `isCut`, those requests get no answer, as when the device is offline.
export async function startSite(api) {
  const site = { port: port(), api, isCut: false, posts: [] };
  const server = http.createServer(async (request, response) => {
    if (request.url.startsWith('/dist/'))
      return response
        .writeHead(200, { 'content-type': 'text/javascript' })
        .end(fs.readFileSync(env.SHAREDVIEW_CLIENT + request.url));
    if (!request.url.startsWith('/api/')) return response.writeHead(200, { 'content-type': 'text/html' }).end(PAGE);
    try {
      const pieces = [];
      for await (const piece of request) pieces.push(piece);
      const body = Buffer.concat(pieces);
      if (site.isCut) return request.socket.destroy();
      const post = JSON.parse(body);
      site.posts.push(post);
      const pass = async () =>
        (
          await fetch(`${site.api.url}/api/write`, {
            method: 'POST',
            body,
            headers: { authorization: request.headers.authorization ?? '' },
          })
        ).status;
      post.status = await (site.gateway ? site.gateway(post, pass) : pass().catch(() => 502));
      response.writeHead(post.status).end();
    } catch {
      request.socket.destroy();
    }
  });
  await new Promise((resolve) => server.listen(site.port, '127.0.0.1', resolve));
  return Object.assign(site, { url: `http://127.0.0.1:${site.port}` });
}

export async function stack({ sql = '', shapes = SHAPES, settings = {}, apiUser } = {}) {
  const pg = new Postgres({ shared_buffers: '32MB', ...settings }),
    db = await pg.database('app', SCHEMA + sql);
  const engine = await new Guarded('engine', pg.url('app'), shapes).ready(),
    api = await startApi(pg.url('app', apiUser)),
    site = await startSite(api);
  const applied = async (user) =>
    (await db.query('SELECT mark FROM applied WHERE user_id = $1 ORDER BY number', [user])).rows.map((row) => row.mark);
  const note = (id, user, title) => db.query('INSERT INTO notes VALUES ($1, $2, $2, $3)', [id, user, title]);
  // Loads the page in a new tab of a device, or again in a tab that is open.
  async function load(where, options, { live = true } = {}) {
    const page = where.newPage ? await where.newPage() : where;
    await page.goto(site.url);
    await page.waitForFunction('window.start', null, { polling: 20 });
    await page.evaluate((it) => start(it), { url: engine.url, ...options });
    if (live) await need('the page did not load its rows', () => page.evaluate(() => notes.status === 'live'));
    return page;
  }
  return { pg, db, engine, api, site, applied, note, load };
}

// A browser with a profile on disk, which outlasts it.
export async function device(name = `profile${Math.random().toString(36).slice(2)}`, args = []) {
  const profile = path.join(dir, name);
  const context = await fromClient('playwright-core').chromium.launchPersistentContext(profile, {
    args,
    executablePath: env.CHROMIUM,
  });
  const session = await context.browser().newBrowserCDPSession();
  context.processes = async () => (await session.send('SystemInfo.getProcessInfo')).processInfo;
  const { id } = (await context.processes()).find((it) => it.type === 'browser');
  let isOver = false;
  context.on('close', () => (isOver = true));
  context.kill = () => {
    if (!isOver) process.kill(-id, 'SIGKILL');
    isOver = true;
  };
  atExit(() => {
    context.kill();
    Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 100);
  });
  return Object.assign(context, { profile });
}

// Makes a write, and returns what became of its `saved`.
export const write = (page, name, args) =>
  page.evaluate(
    ([name, args]) =>
      writes.run(name, args).saved.then(
        () => 'saved',
        (error) => `not saved: ${error.message}`,
      ),
    [name, args],
  );
export const stateOf = (page) =>
  page.evaluate(() => ({
    status: notes.status,
    titles: notes.rows.map((row) => row.title),
    pending: writes.pending.length,
    error: writes.error?.message,
    errors,
    refusals,
  }));
export const settles = (page, ms = 15000) => until(async () => (await stateOf(page)).pending === 0, ms);
export const become = (page, session) =>
  page.evaluate((it) => {
    Object.assign(session, it);
    return client.refresh();
  }, session);

// Starts app.mjs. Like a page, it has `evaluate`.
export async function startApp(options) {
  const child = fork(
    fileURLToPath(new URL('app.mjs', import.meta.url)),
    [JSON.stringify({ guesses: `${guesses}`, ...options })],
    { stdio: ['ignore', 'ignore', 'pipe', 'ipc'] },
  );
  const waiting = new Map(),
    app = { stderr: '' },
    exited = new Promise((resolve) => child.on('exit', resolve));
  let last = 0;
  atExit(() => child.kill('SIGKILL'));
  const answer = (id) =>
    Promise.race([
      new Promise((resolve) => waiting.set(id, resolve)),
      exited.then(() => ({ error: `the app has exited: ${/^\w*Error.*/m.exec(app.stderr)}` })),
    ]);
  child
    .on('message', (message) => waiting.get(message.id)(message))
    .on('error', () => {})
    .stderr.on('data', (text) => (app.stderr += text));
  app.evaluate = async (code, argument) => {
    const id = ++last;
    child.send({ id, code: `${code}`, argument });
    const { value, error } = await answer(id);
    if (error) throw new Error(error);
    return value;
  };
  // This driver's lock is a directory, which outlasts a killed process.
  app.kill = async () => {
    child.kill('SIGKILL');
    await exited;
    fs.rmSync(`${options.file}.lock`, { recursive: true, force: true });
  };
  await answer(0);
  return app;
}
