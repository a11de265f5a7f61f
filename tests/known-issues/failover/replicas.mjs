// What the scripts in this folder share: standbys of Postgres, a TCP proxy that can be cut, and a plain client.
// Nothing here blocks Node's event loop, since the proxies run in it.
import { execFile } from 'node:child_process';
import fs from 'node:fs';
import net from 'node:net';
import path from 'node:path';
import { promisify } from 'node:util';
import { Postgres, atExit, dir, port, sleep, until } from '../lib.mjs';

const exec = promisify(execFile);

export function giveUp(why) {
  console.log(`set-up failed: ${why?.stack ?? why}`);
  process.exit(2);
}

export async function need(what, f, ms = 30000) {
  return (await until(f, ms)) || giveUp(what);
}

export function verdict(name, failure) {
  console.log(failure ? `FAIL ${name}: ${failure}` : `ok ${name}`);
  process.exit(failure ? 1 : 0);
}

process.on('uncaughtException', giveUp);
process.on('unhandledRejection', giveUp);

export const SLOT_SYNC = {
  hot_standby_feedback: 'on',
  sync_replication_slots: 'on',
  shared_buffers: '32MB',
  max_connections: 100,
  wal_keep_size: '512MB',
  wal_retrieve_retry_interval: '200ms',
};

export async function ctl(pg, ...args) {
  const [c, ...r] = [...pg.as, path.join(pg.bin, 'pg_ctl'), '-D', pg.data, '-w', '-l', pg.log, ...args];
  await exec(c, r, { cwd: dir });
}

export async function sql(pg, text, database = 'postgres') {
  const c = await pg.connect(database);
  try {
    return await c.one(text);
  } finally {
    await c.end().catch(() => {});
  }
}

export function configure(pg, settings) {
  fs.appendFileSync(
    `${pg.data}/postgresql.auto.conf`,
    Object.entries(settings)
      .map(([k, v]) => `${k} = '${v}'\n`)
      .join(''),
  );
}

export const slotOf = (pg) => `standby_${pg.port}`;

// Makes a stopped server follow `primary`, through a physical slot.
export async function follow(pg, primary, settings = {}, via = primary.port) {
  await sql(
    primary,
    `SELECT pg_create_physical_replication_slot('${slotOf(pg)}', true) WHERE NOT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = '${slotOf(pg)}')`,
  );
  fs.writeFileSync(`${pg.data}/standby.signal`, '');
  configure(pg, {
    port: pg.port,
    primary_conninfo: `host=127.0.0.1 port=${via} user=admin dbname=postgres`,
    primary_slot_name: slotOf(pg),
    ...settings,
  });
}

// An online base backup, by hand, since the builds on npm have no pg_basebackup.
export async function standbyOf(primary, settings = {}, { reuse, via } = {}) {
  const pg =
    reuse ?? Object.assign(Object.create(Postgres.prototype), { bin: primary.bin, as: primary.as, port: port() });
  pg.data = path.join(dir, `pg${pg.port}`);
  pg.log = `${pg.data}.log`;
  fs.rmSync(pg.data, { recursive: true, force: true });
  const c = await primary.connect(),
    { uid, gid } = fs.statSync(primary.data);
  await c.query(
    `SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = '${slotOf(pg)}'; SELECT pg_create_physical_replication_slot('${slotOf(pg)}', true)`,
  );
  await c.query(`SELECT pg_backup_start('standby', true)`);
  await exec('sh', [
    '-c',
    `mkdir -m 700 "$1" && tar -C "$0" --exclude=./pg_wal/* --exclude=./pg_replslot/* --exclude=./postmaster.pid -cf - . | tar -C "$1" -xpf -`,
    primary.data,
    pg.data,
  ]);
  fs.writeFileSync(`${pg.data}/backup_label`, await c.one('SELECT labelfile FROM pg_backup_stop(false)'));
  await c.end();
  for (const f of fs.readdirSync(`${primary.data}/pg_wal`))
    if (f.endsWith('.history')) await exec('cp', ['-p', `${primary.data}/pg_wal/${f}`, `${pg.data}/pg_wal/`]);
  fs.appendFileSync(pg.log, '');
  for (const f of [pg.log, pg.data, `${pg.data}/backup_label`]) fs.chownSync(f, uid, gid);
  await follow(pg, primary, settings, via);
  if (!reuse) atExit(() => pg.stop('immediate'));
  await ctl(pg, 'start');
  return pg;
}

export async function caughtUp(standby, primary) {
  const lsn = await sql(primary, 'SELECT pg_current_wal_flush_lsn()');
  await need(
    'the standby catches up',
    async () => (await sql(standby, `SELECT pg_last_wal_replay_lsn() >= '${lsn}'`)) === 't',
  );
}

// `cut()` makes it a black hole, `reset()` closes its connections, and `heal()` does that and lets new ones through.
export class Proxy {
  constructor(target) {
    Object.assign(this, { target, port: port(), pairs: new Set(), isCut: false });
    net
      .createServer({ noDelay: true }, (a) => {
        const pair = { a, isCut: this.isCut };
        this.pairs.add(pair);
        a.on('error', () => {});
        if (pair.isCut) return void a.resume();
        const b = (pair.b = net.connect({ host: '127.0.0.1', port: this.target, noDelay: true }));
        b.on('error', () => {});
        for (const [from, to] of [
          [a, b],
          [b, a],
        ]) {
          from.on('data', (bytes) => {
            this.onData?.(pair, bytes, from === a);
            if (!pair.isCut && !to.write(bytes)) {
              from.pause();
              to.once('drain', () => from.resume());
            }
          });
          from.on('close', () => {
            if (!pair.isCut) {
              to.end();
              to.resume();
              this.pairs.delete(pair);
            }
          });
        }
      })
      .listen(this.port, '127.0.0.1');
  }

  cut() {
    this.isCut = true;
    for (const pair of this.pairs) pair.isCut = true;
  }

  reset() {
    for (const { a, b } of this.pairs) {
      a.destroy();
      b?.destroy();
    }
    this.pairs.clear();
  }
}

// A network between the engine and Postgres: requests take `delay` ms, and each connection's answers come at
// `bytesPerSecond`.
export function slowLink(target, { delay = 0, bytesPerSecond = Infinity, onRequest }) {
  const listen = port();
  net
    .createServer({ noDelay: true }, (a) => {
      const b = net.connect({ host: '127.0.0.1', port: target, noDelay: true });
      let free = 0;
      a.on('data', (bytes) => {
        onRequest?.(bytes);
        setTimeout(() => b.write(bytes), delay);
      })
        .on('close', () => setTimeout(() => b.destroy(), delay))
        .on('error', () => {});
      b.on('data', async (bytes) => {
        b.pause();
        free = Math.max(free, Date.now() - 50) + (1000 * bytes.length) / bytesPerSecond;
        if (!a.write(bytes)) await new Promise((done) => a.once('drain', done));
        if (free > Date.now() + 1) await sleep(free - Date.now());
        b.resume();
      })
        .on('close', (hadError) => (hadError ? a.destroy() : a.end()))
        .on('error', () => {});
    })
    .listen(listen, '127.0.0.1');
  return listen;
}

// One shape, followed one request at a time.
export class Shape {
  constructor(params) {
    Object.assign(this, { params, rows: new Map(), offset: '-1', refetches: [] });
  }

  get text() {
    return JSON.stringify([...this.rows.values()].sort((a, b) => a.id - b.id));
  }

  async step(node, extra = {}, ms = 15000) {
    const r = await node
      .shape({ ...this.params, offset: this.offset, ...(this.handle && { handle: this.handle }), ...extra }, ms)
      .catch((error) => ({ status: 0, text: `${error}` }));
    if (r.status === 409) {
      this.refetches.push(r.headers.get('sharedview-refetch-reason'));
      Object.assign(this, { rows: new Map(), offset: '-1', handle: r.headers.get('electric-handle') });
    }
    if (r.status !== 200) return r;
    for (const { key, value, headers } of JSON.parse(r.text)) {
      if (headers.control === 'up-to-date') r.isUpToDate = true;
      else if (headers.operation === 'delete') this.rows.delete(key);
      else if (headers.operation) this.rows.set(key, { ...this.rows.get(key), ...value });
    }
    this.offset = r.headers.get('electric-offset');
    this.handle = r.headers.get('electric-handle');
    return r;
  }

  // Follows the shape until it is up to date and `test` holds.
  reach(node, test = () => true, ms = 30000) {
    return until(async () => (await this.step(node)).isUpToDate && test(this), ms);
  }
}
