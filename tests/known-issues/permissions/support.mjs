// What the scripts in this folder share.
import { spawnSync } from 'node:child_process';
import fs from 'node:fs';
import path from 'node:path';
import { BIN, Postgres, Proc, dir, port, sleep, until } from '../lib.mjs';
import { Guarded, JWT_SECRET, SECRET, broken, token } from '../common.mjs';
export * from '../lib.mjs';
export * from '../common.mjs';

// One of the operator's commands.
export function command(...args) {
  const r = spawnSync(BIN, args.map(String), { encoding: 'utf8', timeout: 120000 });
  return { status: r.status, out: r.stdout, err: r.stderr };
}
export function file(name, text) {
  const f = path.join(dir, name);
  fs.writeFileSync(f, text);
  return f;
}

// A role for signed-in users, and functions that read their token from the setting in which PostgREST puts it.
export const AUTH = `DO $$ BEGIN CREATE ROLE authenticated; EXCEPTION WHEN duplicate_object THEN END $$;
  CREATE SCHEMA auth; GRANT USAGE ON SCHEMA auth TO authenticated;
  CREATE FUNCTION auth.jwt() RETURNS jsonb LANGUAGE sql STABLE AS $$ SELECT nullif(current_setting('request.jwt.claims', true), '')::jsonb $$;
  CREATE FUNCTION auth.uid() RETURNS uuid LANGUAGE sql STABLE AS $$ SELECT (auth.jwt() ->> 'sub')::uuid $$;
  ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO authenticated;`;
export const uuid = (n) => `00000000-0000-0000-0000-${String(n).padStart(12, '0')}`;
export const bearer = (claims) => token(claims.sub, 3600, claims);
export const ids = (rows) => `[${rows.map((row) => Number(row.id)).sort((a, b) => a - b)}]`;

// The ids of the rows that Postgres gives this user, with the policies on.
export async function byPolicy(db, table, claims, settings = {}) {
  await db.query('BEGIN');
  try {
    for (const [name, value] of Object.entries({ 'request.jwt.claims': JSON.stringify(claims), ...settings }))
      await db.query('SELECT set_config($1, $2, true)', [name, value]);
    await db.query('SET LOCAL ROLE authenticated');
    return ids((await db.query(`SELECT id FROM ${table}`)).rows);
  } catch (e) {
    return `an error (${e.message})`;
  } finally {
    await db.query('ROLLBACK');
  }
}

// A whole first sync of a named shape: its rows, or the status that refused it.
export async function sync(node, shape, claims, query = {}) {
  const rows = new Map(),
    jwt = typeof claims === 'string' ? claims : bearer(claims);
  let place = { offset: '-1' };
  for (let tries = 0; tries < 200; tries++) {
    const r = await node.get(`/v1/shapes/${shape}`, { bearer: jwt, ...query, ...place });
    if (r.status === 503 || r.status === 429) {
      await sleep(200);
      continue;
    }
    if (r.status === 409) {
      rows.clear();
      place = { offset: '-1' };
      continue;
    }
    if (r.status !== 200) return { status: r.status, text: r.text, shown: `a ${r.status} (${r.text.slice(0, 160)})` };
    const messages = JSON.parse(r.text);
    place = { offset: r.offset, handle: r.handle };
    for (const m of messages)
      if (m.key)
        m.headers.operation === 'delete' ? rows.delete(m.key) : rows.set(m.key, { ...rows.get(m.key), ...m.value });
    if (messages.some((m) => m.headers.control === 'up-to-date'))
      return { status: 200, rows: [...rows.values()], shown: ids([...rows.values()]), ...place };
  }
  return { status: 503, shown: 'only 503s' };
}

// A node of a cluster, as docs/deployment.md starts it: only one with the ingest role is given the database's URL.
export class Member extends Proc {
  constructor(label, roles, { nats, database, shapes, flags = [] }) {
    const p = port(),
      own = shapes && file(`${label}.toml`, shapes),
      data = path.join(dir, label);
    super(label, BIN, [
      'serve',
      '--roles',
      roles,
      '--nats',
      nats,
      '--listen',
      `127.0.0.1:${p}`,
      '--peer-listen',
      `127.0.0.1:${port()}`,
      '--data-dir',
      data,
      '--threads',
      2,
      '--secret',
      SECRET,
      '--peer-secret',
      'peer-secret-0123456789abcdef',
      ...(database ? ['--database-url', database] : []),
      ...(own ? ['--shapes', own, '--jwt-secret', JWT_SECRET] : []),
      ...flags,
    ]);
    Object.assign(this, { port: p, file: own, data, url: `http://127.0.0.1:${p}` });
  }
  healthy(ms = 60000) {
    return until(async () => !this.child || (await this.get('/v1/health')).status === 200, ms).then(
      (ok) => ok && !!this.child,
    );
  }
  async ready() {
    if (!(await this.healthy())) broken(`${this.name} is not healthy: ${this.tail(3)}`);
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

// Imports the policies of a new database, serves the result, and compares each user's rows with those that Postgres gives.
// The tables in `controls` must be imported, and must agree. One in `cases` may instead be left out with a comment.
export async function differencesAfterImport({ sql, users, controls, cases, flags = [], settings = () => ({}) }) {
  const postgres = new Postgres({ timezone: 'UTC', log_timezone: 'UTC' }),
    db = await postgres.database('app', AUTH + sql);
  const imported = command('shapes', 'import-rls', '--database-url', postgres.url('app'), ...flags);
  if (imported.status !== 0) broken(`import-rls failed: ${imported.err}`);
  console.log(imported.out);
  const node = await new Guarded('engine', postgres.url('app'), imported.out).ready(),
    found = [];
  for (const table of [...controls, ...cases]) {
    if (cases.includes(table) && !imported.out.includes(`[shapes.${table}]`)) {
      console.log(`${table} is left out, which is allowed`);
      continue;
    }
    for (const [name, claims] of Object.entries(users)) {
      const want = await byPolicy(db, table, claims, settings(claims)),
        got = await sync(node, table, claims);
      console.log(`${table}, ${name}: Postgres gives ${want}, and the shape ${got.shown}`);
      const showsNothing = (it) => it === '[]' || !it.startsWith('[');
      if (want === got.shown || (showsNothing(want) && showsNothing(got.shown))) continue;
      if (controls.includes(table)) broken(`the control ${table} differs for ${name}`);
      found.push(
        `${table} gives ${name} ${got.status === 200 ? got.shown : `a ${got.status}`}, and its policy ${want}`,
      );
    }
  }
  return found;
}
export const policy = (table, condition) =>
  `ALTER TABLE ${table} ENABLE ROW LEVEL SECURITY; CREATE POLICY reading ON ${table} FOR SELECT TO authenticated USING (${condition});`;
