import http from 'node:http';
import path from 'node:path';
import { createRequire } from 'node:module';
import { pathToFileURL } from 'node:url';
import pg from 'pg';
import WebSocket from 'ws';
import { Postgres, dir, env, port, sleep, until } from '../lib.mjs';
import { Guarded, JWT_SECRET, broken } from '../common.mjs';
export * from '../lib.mjs';
export * from '../common.mjs';

export const load = (file) => import(pathToFileURL(path.join(env.SHAREDVIEW_CLIENT, file)));
export const need = async (what, f, ms = 30000) => (await until(f, ms)) || broken(what);
export const ids = (rows) => `[${rows.map((row) => Number(row.id)).sort((a, b) => a - b)}]`;
export const shape = (name, where, claim = 'sub', more = '') =>
  `[shapes.${name}]\ntable = "${name}"\nwhere = "${where}"\nparams = [{ claim = "${claim}" }]\n${more}\n`;

// Postgres with this schema, and one process with these named shapes.
export async function application(schema, shapes, { settings, flags, label = 'engine' } = {}) {
  const postgres = new Postgres({ shared_buffers: '32MB', ...settings }),
    db = await postgres.database('app', schema),
    { createClient } = await load('dist/index.js');
  const node = await new Guarded(label, postgres.url('app'), shapes, [
    ...(shapes ? ['--jwt-secret', JWT_SECRET] : []),
    ...(flags ?? []),
  ]).ready();
  return {
    postgres,
    db,
    node,
    connect: (token, options) => createClient({ url: node.url, token, WebSocket, ...options }),
  };
}

// Follows a shape over HTTP until it is up to date or refused. `seen` is all that was sent on the way.
export async function sync(node, where, query = {}, from = { offset: '-1' }) {
  const rows = new Map(),
    refetches = [];
  let seen = '',
    place = { offset: from.offset, ...(from.handle && { handle: from.handle }) };
  for (let tries = 0; tries < 50; tries++) {
    const r = await node.get(where, { ...query, ...place });
    seen += r.text;
    if (r.status === 503 || r.status === 429) {
      await sleep(200);
      continue;
    }
    if (r.status === 409) {
      refetches.push(r.headers.get('sharedview-refetch-reason'));
      rows.clear();
      place = { offset: '-1' };
      continue;
    }
    if (r.status !== 200) return { status: r.status, text: r.text, seen, refetches, shown: `a ${r.status}` };
    const messages = JSON.parse(r.text);
    place = { offset: r.offset, handle: r.handle };
    for (const m of messages)
      if (m.key && !m.headers.related)
        m.headers.operation === 'delete' ? rows.delete(m.key) : rows.set(m.key, { ...rows.get(m.key), ...m.value });
    if (messages.some((m) => m.headers.control === 'up-to-date'))
      return { status: 200, rows: [...rows.values()], shown: ids([...rows.values()]), seen, refetches, ...place };
  }
  return { status: 503, seen, refetches, shown: 'only 503s' };
}

// The application's API for optimistic writes. `handlers` is a function of the claims of the request's token.
export async function api(postgres, handlers) {
  const pool = new pg.Pool({ connectionString: postgres.url('app') }).on('error', () => {}),
    p = port(),
    { applyWrite } = await load('dist/server.js');
  const state = { url: `http://127.0.0.1:${p}/api/write`, isDown: false };
  const server = http.createServer(async (request, response) => {
    let body = '';
    for await (const piece of request.setEncoding('utf8')) body += piece;
    if (state.isDown) return request.socket.destroy();
    const claims = JSON.parse(Buffer.from(request.headers.authorization.split('.')[1], 'base64url'));
    await applyWrite(pool, claims.sub, JSON.parse(body), handlers(claims)).then(
      () => response.writeHead(204).end(),
      () => response.writeHead(500).end(),
    );
  });
  await new Promise((listening) => server.listen(p, '127.0.0.1', listening));
  return state;
}

// A store in a file. A second call with the same name is the same device after a reload.
export async function device(name) {
  const database = new (createRequire(path.join(env.SHAREDVIEW_CLIENT, 'package.json'))('node-sqlite3-wasm').Database)(
    path.join(dir, `${name}.sqlite`),
  );
  return (await load('dist/sqlite.js')).sqliteStore((sql, values) => database.all(sql, values));
}

// TanStack DB with the adapter.
export async function tanstack() {
  const outfile = path.join(dir, 'tanstack.mjs'),
    { build } = await load('node_modules/esbuild/lib/main.js');
  await build({
    stdin: {
      contents: `export * from '@tanstack/db'; export * from './dist/tanstack.js'`,
      resolveDir: env.SHAREDVIEW_CLIENT,
    },
    bundle: true,
    format: 'esm',
    outfile,
    logLevel: 'error',
  });
  return import(pathToFileURL(outfile));
}
