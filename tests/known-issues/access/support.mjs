// What the scripts in this folder share: a node with a secret and named shapes, tokens, and the TypeScript package.
import crypto from 'node:crypto';
import fs from 'node:fs';
import path from 'node:path';
import { BIN, Proc, dir, env, port, until } from '../lib.mjs';

export const SECRET = 'engine-secret-0123456789abcdef',
  JWT_SECRET = 'jwt-key-0123456789-0123456789-0123456789';

export function token(sub, seconds = 3600, claims = {}) {
  const part = (it) => Buffer.from(JSON.stringify(it)).toString('base64url');
  const text = `${part({ alg: 'HS256', typ: 'JWT' })}.${part({ sub: String(sub), exp: Math.ceil(Date.now() / 1000 + seconds), ...claims })}`;
  return `${text}.${crypto.createHmac('sha256', JWT_SECRET).update(text).digest('base64url')}`;
}

export class Engine extends Proc {
  constructor(name, url, shapes, flags = []) {
    const p = port(),
      file = path.join(dir, `${name}.toml`);
    if (shapes) fs.writeFileSync(file, shapes);
    super(name, BIN, [
      'serve',
      ...(url ? ['--database-url', url] : []),
      '--listen',
      `127.0.0.1:${p}`,
      '--data-dir',
      path.join(dir, name),
      '--secret',
      SECRET,
      ...(shapes ? ['--shapes', file, '--jwt-secret', JWT_SECRET] : []),
      ...flags,
    ]);
    this.port = p;
    this.url = `http://127.0.0.1:${p}`;
  }

  async ready() {
    if (!(await until(async () => (await this.get('/v1/health')).status === 200, 60000)))
      setUpFailed(`the node is not healthy: ${this.tail(3)}`);
    return this;
  }

  async get(where, { bearer, body, ms = 30000, ...query } = {}) {
    const r = await fetch(`${this.url}${where}?${new URLSearchParams(query)}`, {
      method: body ? 'POST' : 'GET',
      body: body && JSON.stringify(body),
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

  // A whole first sync. Returns its rows, and the handle and offset to go on from.
  async sync(where, query = {}) {
    for (let rows = [], place = { offset: '-1' }; ;) {
      const r = await this.get(where, { ...query, ...place });
      if (r.status !== 200) setUpFailed(`${where}: ${r.status} ${r.text}`);
      rows.push(
        ...JSON.parse(r.text)
          .filter((m) => m.value)
          .map((m) => m.value),
      );
      place = { handle: r.handle, offset: r.offset };
      if (r.headers.has('electric-up-to-date')) return { rows, ...place };
    }
  }

  // The resident memory in MiB, or its peak.
  memory(field = 'VmRSS') {
    try {
      return Math.round(
        fs.readFileSync(`/proc/${this.child.pid}/status`, 'utf8').match(new RegExp(`${field}:\\s+(\\d+)`))[1] / 1024,
      );
    } catch {
      return NaN;
    }
  }

  async metric(name) {
    return (await this.get('/metrics')).text
      .split('\n')
      .filter((l) => l.startsWith(name))
      .reduce((sum, l) => sum + Number(l.split(' ').at(-1)), 0);
  }
}

export async function loadPackage() {
  return import(path.join(env.PROJECT, 'clients/typescript/dist/index.js'));
}

export const NAME = path.basename(process.argv[1], '.mjs');

export function setUpFailed(why) {
  console.log(`set-up failed in ${NAME}: ${why}`);
  process.exit(2);
}

export function verdict(failure) {
  console.log(failure ? `FAIL ${NAME}: ${failure}` : `ok ${NAME}`);
  process.exit(failure ? 1 : 0);
}

process.on('uncaughtException', (e) => setUpFailed(e.stack));
