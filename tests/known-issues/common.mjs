// What the scripts in this folder share.
import crypto from 'node:crypto';
import fs from 'node:fs';
import path from 'node:path';
import { BIN, Client, Node, Proc, dir, port, rng, until } from './lib.mjs';
const name = path.basename(process.argv[1], '.mjs');
export const broken = (why) => {
  console.log(`SET-UP ${name}: ${why}`);
  process.exit(2);
};
for (const event of ['uncaughtException', 'unhandledRejection']) process.on(event, (e) => broken(e?.stack ?? e));
export function verdict(problems) {
  problems = [problems].flat().filter(Boolean);
  console.log(problems.length ? `FAIL ${name}: ${problems.join('; ')}` : `ok ${name}`);
  process.exit(problems.length ? 1 : 0);
}
export async function engine(url, flags = [], label = 'engine') {
  const node = new Node(label, url, flags);
  if (!(await node.healthy())) broken(`the engine did not start: ${node.tail()}`);
  return node;
}
export async function follow(node, query, options) {
  const client = new Client(query, [node], { random: rng(1), ...options });
  if (!(await until(() => client.live, 30000))) broken(`no first sync of ${query.table}: ${client.error}`);
  return client;
}
const show = (rows) =>
  rows
    .map((row) => JSON.stringify(row, Object.keys(row).sort()))
    .sort()
    .join(' ') || 'no rows';
export const held = (client) => show([...client.rows.values()].map((row) => row.value));
export const refetches = (client) =>
  client.log.filter((entry) => entry.kind === 'refetch').map((entry) => entry.reason);
// The error of a statement, or null.
export const failure = (db, sql) =>
  db.query(sql).then(
    () => null,
    (e) => `${e.message}${e.detail ? ` (${e.detail})` : ''}`,
  );

export const SECRET = 'engine-secret-0123456789abcdef',
  JWT_SECRET = 'jwt-key-0123456789-0123456789-0123456789';
export function token(sub, seconds = 3600, claims = {}) {
  const part = (it) => Buffer.from(JSON.stringify(it)).toString('base64url');
  const text = `${part({ alg: 'HS256', typ: 'JWT' })}.${part({ sub: String(sub), exp: Math.ceil(Date.now() / 1000 + seconds), ...claims })}`;
  return `${text}.${crypto.createHmac('sha256', JWT_SECRET).update(text).digest('base64url')}`;
}
// A node with a secret, and named shapes if a file is given.
export class Guarded extends Proc {
  constructor(label, url, shapes, flags = shapes ? ['--jwt-secret', JWT_SECRET] : []) {
    const p = port(),
      file = path.join(dir, `${label}.toml`);
    if (shapes) fs.writeFileSync(file, shapes);
    super(label, BIN, [
      'serve',
      '--database-url',
      url,
      '--listen',
      `127.0.0.1:${p}`,
      '--data-dir',
      path.join(dir, label),
      '--secret',
      SECRET,
      ...(shapes ? ['--shapes', file] : []),
      ...flags,
    ]);
    this.port = p;
    this.url = `http://127.0.0.1:${p}`;
  }
  async ready() {
    if (!(await until(async () => (await this.get('/v1/health')).status === 200, 60000)))
      broken(`the node is not healthy: ${this.tail(3)}`);
    return this;
  }
  async get(where, { bearer, ms = 30000, ...query } = {}) {
    const r = await fetch(`${this.url}${where}?${new URLSearchParams(query)}`, {
      headers: bearer ? { authorization: `Bearer ${bearer}` } : {},
      signal: AbortSignal.timeout(ms),
    });
    return {
      status: r.status,
      headers: r.headers,
      text: await r.text(),
      handle: r.headers.get('electric-handle'),
      offset: r.headers.get('electric-offset'),
    };
  }
}
