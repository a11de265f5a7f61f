// A cluster in network and mount namespaces of its own: every role is a process with a disk in memory, and nftables cuts, slows and resets the links between them.
// Import this first. It starts the script again inside the namespaces, which needs root.
import { execFile, execFileSync, spawn } from 'node:child_process';
import { promisify } from 'node:util';
import crypto from 'node:crypto';
import fs from 'node:fs';
import path from 'node:path';
import pg from 'pg';
if (!process.env.OWN_NETWORK) {
  const child = spawn('unshare', ['-nm', process.execPath, '--max-old-space-size=5000', ...process.argv.slice(1)], {
    stdio: 'inherit',
    env: { ...process.env, OWN_NETWORK: '1' },
  });
  for (const s of ['SIGINT', 'SIGTERM']) process.on(s, () => child.kill(s));
  process.exit(await new Promise((done) => child.on('exit', (code) => done(code ?? 2))));
}
export const { sleep, env, BIN, rng, atExit, port, dir, until } = await import('../lib.mjs');
export const shell = promisify(execFile),
  began = Date.now(),
  clock = (t) => `${((t - began) / 1000).toFixed(1)}s`;
export const abort = (why) => {
  console.log(`SET-UP failed: ${why?.stack ?? why}`);
  process.exit(2);
};
process.on('unhandledRejection', abort).on('uncaughtException', abort);
execFileSync('ip', ['link', 'set', 'lo', 'up']);

export const SECRET = 'engine-secret-0123456789abcdef',
  PEER_SECRET = 'peer-secret-0123456789abcdef',
  JWT_SECRET = 'jwt-key-0123456789-0123456789-0123456789';
export function token(sub, seconds = 3600) {
  const part = (it) => Buffer.from(JSON.stringify(it)).toString('base64url');
  const text = `${part({ alg: 'HS256', typ: 'JWT' })}.${part({ sub: String(sub), exp: Math.ceil(Date.now() / 1000 + seconds) })}`;
  return `${text}.${crypto.createHmac('sha256', JWT_SECRET).update(text).digest('base64url')}`;
}

// ---- The network. Each process has a group of its own, which marks the connections that it makes. Clients have the mark 0.
const FIRST_GROUP = 50000;
const rulesFile = path.join(dir, 'rules'),
  load = (text) => {
    fs.writeFileSync(rulesFile, text);
    return shell('nft', ['-f', rulesFile]);
  };
await load(
  `add table ip f\nadd chain ip f marks { type filter hook output priority -100; }\nadd chain ip f cuts { type filter hook input priority 0; }\n` +
    Array.from(
      { length: 40 },
      (_, i) => `add rule ip f marks ct state new meta skgid ${FIRST_GROUP + i + 1} ct mark set ${i + 1}\n`,
    ).join(''),
);
const rules = new Set();
let loading = Promise.resolve();
const reload = () =>
  (loading = loading.then(() =>
    load(
      `flush chain ip f cuts\n${[...rules]
        .flat()
        .map((r) => `add rule ip f cuts ${r}\n`)
        .join('')}`,
    ),
  ));
export const CLIENTS = { name: 'clients', mark: 0, ports: [] };
const packets = (a, b) =>
  [
    a.mark !== undefined && b.ports.length && `ct mark ${a.mark} tcp dport { ${b.ports} }`,
    b.mark !== undefined && a.ports.length && `ct mark ${b.mark} tcp sport { ${a.ports} }`,
  ].filter(Boolean);
// Applies a verdict to the packets from left to right (1), back (2) or both (3). Returns a function that heals it.
export async function sever(left, right, ways = 3, verdict = 'drop') {
  const set = left
    .flatMap((a) =>
      right.flatMap((b) => (a === b ? [] : [...(ways & 1 ? packets(a, b) : []), ...(ways & 2 ? packets(b, a) : [])])),
    )
    .map((r) => `${r} ${verdict}`);
  rules.add(set);
  await reload();
  return () => {
    rules.delete(set);
    return reload();
  };
}
export async function cut(left, right, ms, ways, verdict) {
  const heal = await sever(left, right, ways, verdict);
  await sleep(ms);
  await heal();
}

// ---- Processes.
let marks = 0;
const plainEnv = Object.fromEntries(Object.entries(env).filter(([k]) => !k.startsWith('SHAREDVIEW')));
export const dataOf = (name) => path.join(dir, name, 'data');
export class Proc {
  constructor(name, command, args, more) {
    Object.assign(this, {
      name,
      command,
      args,
      mark: ++marks,
      ports: [],
      crashes: [],
      log: path.join(dir, `${name}.log`),
      disk: path.join(dir, name),
      data: dataOf(name),
      ...more,
    });
    fs.mkdirSync(this.disk);
    execFileSync('mount', ['-t', 'tmpfs', '-o', 'size=20g', 'disk', this.disk]);
    atExit(() => {
      this.child?.kill('SIGKILL');
      execFileSync('umount', ['-l', this.disk]);
    });
    this.start();
  }
  // Leaves its disk no room, or gives the room back.
  async fill(isFull = true) {
    await until(() => {
      const { blocks, bfree, bsize } = fs.statfsSync(this.disk);
      return shell('mount', ['-o', `remount,size=${isFull ? (blocks - bfree + 16) * bsize : '20g'}`, this.disk]);
    }, 5000);
  }
  start() {
    if (this.child) return;
    const fd = fs.openSync(this.log, 'a'),
      child = (this.child = spawn(this.command, this.args.map(String), {
        stdio: ['ignore', fd, fd],
        gid: FIRST_GROUP + this.mark,
        env: plainEnv,
      }));
    fs.closeSync(fd);
    this.exited = new Promise((done) =>
      child.on('exit', (code, signal) => {
        if (!child.meant) this.crashes.push({ how: code ?? signal, time: Date.now(), said: this.tail(2) });
        if (this.child === child) this.child = null;
        done();
      }),
    );
  }
  async kill(signal = 'SIGKILL') {
    const c = this.child;
    if (!c) return;
    c.meant = true;
    c.kill(signal);
    c.kill('SIGCONT');
    await Promise.race([this.exited, sleep(30000)]);
    if (this.child === c) {
      c.kill('SIGKILL');
      await this.exited;
    }
  }
  signal(s) {
    this.child?.kill(s);
  }
  tail(n = 8) {
    return fs.readFileSync(this.log, 'utf8').trim().split('\n').slice(-n).join('\n');
  }
  async get(p, ms = 2000, bearer = SECRET) {
    const r = await fetch(`http://127.0.0.1:${this.port}${p}`, {
      headers: { authorization: `Bearer ${bearer}` },
      signal: AbortSignal.timeout(ms),
    });
    return { status: r.status, headers: r.headers, text: await r.text() };
  }
  async metric(name) {
    return [
      ...(await this.get('/metrics')).text.matchAll(new RegExp(`^sharedview_${name}(?:\\{.*\\})? (\\S+)`, 'gm')),
    ].reduce((sum, m) => sum + Number(m[1]), 0);
  }
}

// ---- Postgres 18 with all its tools. Nothing here blocks this program.
const TOOLS = env.FULL_PG_BIN,
  idOf = (f) => Number(execFileSync('id', [f, 'nobody'])),
  AS = { uid: idOf('-u'), gid: idOf('-g'), cwd: dir };
export const tool = (name, ...args) => shell(`${TOOLS}/${name}`, args.map(String), AS);
export class Server {
  constructor(at) {
    Object.assign(this, { port: at, ports: [at], name: `pg${++Server.count}` });
    this.data = path.join(dir, this.name);
    this.log = `${this.data}.log`;
    fs.mkdirSync(this.data, 0o700);
    fs.writeFileSync(this.log, '');
    for (const f of [this.data, this.log]) fs.chownSync(f, AS.uid, AS.gid);
    atExit(() =>
      execFileSync(`${TOOLS}/pg_ctl`, ['-D', this.data, '-m', 'immediate', 'stop'], { ...AS, stdio: 'ignore' }),
    );
  }
  static count = 0;
  static async create(at, settings) {
    const s = new Server(at);
    await tool('initdb', '-D', s.data, '-U', 'admin', '-A', 'trust', '-E', 'UTF8', '--locale=C', '--no-sync');
    s.set({
      listen_addresses: '127.0.0.1',
      unix_socket_directories: '',
      max_connections: 200,
      wal_level: 'logical',
      max_prepared_transactions: 50,
      fsync: 'off',
      jit: 'off',
      timezone: 'UTC',
      log_timezone: 'UTC',
      max_slot_wal_keep_size: '2GB',
      wal_keep_size: '256MB',
      max_wal_size: '256MB',
      hot_standby_feedback: 'on',
      deadlock_timeout: '100ms',
      wal_retrieve_retry_interval: '100ms',
      log_line_prefix: '%m %a ',
      ...settings,
    });
    await s.start();
    return s;
  }
  set(settings) {
    fs.appendFileSync(
      `${this.data}/postgresql.conf`,
      Object.entries(settings)
        .map(([k, v]) => `${k} = '${v}'\n`)
        .join(''),
    );
  }
  start(at = this.port) {
    this.port = at;
    return tool('pg_ctl', '-D', this.data, '-o', `-p ${at}`, '-w', '-l', this.log, 'start');
  }
  stop(mode) {
    return tool('pg_ctl', '-D', this.data, '-m', mode, '-t', 90, '-w', 'stop');
  }
  // A base backup. `from` is where its WAL begins.
  async backup(at) {
    const s = new Server(at);
    await tool(
      'pg_basebackup',
      '-D',
      s.data,
      '-h',
      '127.0.0.1',
      '-p',
      this.port,
      '-U',
      'admin',
      '-c',
      'fast',
      '--no-sync',
    );
    fs.writeFileSync(`${s.data}/postgresql.auto.conf`, '');
    const [, high, low] = /START WAL LOCATION: (\w+)\/(\w+)/.exec(fs.readFileSync(`${s.data}/backup_label`, 'utf8'));
    s.from = parseInt(high, 16) * 2 ** 32 + parseInt(low, 16);
    return s;
  }
  async remove() {
    await this.stop('immediate').catch(() => {});
    await fs.promises.rm(this.data, { recursive: true, force: true });
  }
  async connect(database = 'app') {
    const c = new pg.Client({
      host: '127.0.0.1',
      port: this.port,
      user: 'admin',
      database,
      types: { getTypeParser: () => (v) => v },
      options: '-c client_min_messages=error -c log_min_messages=fatal',
    });
    c.on('error', () => {});
    await c.connect();
    c.one = async (sql, values) => Object.values([await c.query(sql, values)].flat().at(-1).rows[0] ?? {})[0];
    return c;
  }
  async sql(text, database) {
    const c = await this.connect(database);
    try {
      return await c.one(text);
    } finally {
      c.end().catch(() => {});
    }
  }
}

// ---- The cluster: three NATS servers and the nodes in three zones, with HAProxy as shipped before the edges and another before the serve nodes.
export class Cluster {
  // `bus` gives the number of the NATS server that a node first connects to. Without it, each node chooses at random.
  constructor({ url, shapes, flags = [], counts = {}, bus }) {
    Object.assign(this, { url, flags, bus, nodes: [], file: path.join(dir, 'shapes.toml') });
    fs.writeFileSync(this.file, shapes);
    const ports = [0, 1, 2].map(() => [port(), port(), port()]);
    this.nats = ports.map(([p]) => `nats://127.0.0.1:${p}`).join();
    this.buses = ports.map(([client, route, monitor], i) => {
      const conf = path.join(dir, `nats${i}.conf`);
      fs.writeFileSync(
        conf,
        `server_name: n${i}\nlisten: 127.0.0.1:${client}\nhttp: 127.0.0.1:${monitor}\njetstream { store_dir: "${dataOf(`nats${i}`)}", sync_interval: always }\ncluster { name: c, listen: 127.0.0.1:${route}, routes: [${ports.map(([, r]) => `nats://127.0.0.1:${r}`)}] }\n`,
      );
      return new Proc(`nats${i}`, env.NATS_SERVER, ['-c', conf], {
        role: 'nats',
        zone: 'abc'[i],
        port: monitor,
        ports: [client, route],
      });
    });
    for (const [role, zones] of Object.entries({ ingest: 'ab', store: 'abc', serve: 'bc', edge: 'ca', ...counts }))
      for (const zone of zones) this.add(role, zone);
    this.balancers = ['edge', 'serve']
      .filter((role) => this.of(role).length)
      .map((role) => {
        const at = port(),
          conf = path.join(dir, `haproxy.${role}.cfg`);
        fs.writeFileSync(
          conf,
          `${fs.readFileSync(`${env.PROJECT}/tools/testing/testbed/src/haproxy.cfg`, 'utf8')}    bind 127.0.0.1:${at}\n${this.of(
            role,
          )
            .map((n) => `    server ${n.name} 127.0.0.1:${n.port}\n`)
            .join('')}`,
        );
        return new Proc(`haproxy.${role}`, 'haproxy', ['-db', '-n', 4000, '-f', conf], {
          role: 'haproxy',
          port: at,
          ports: [at],
          url: `http://127.0.0.1:${at}`,
          to: role,
        });
      });
  }
  add(role, zone) {
    const [at, peer] = [port(), port()],
      name = role + this.nodes.filter((n) => n.role === role).length,
      has = (r) => role === r || (role === 'all' && r !== 'edge');
    const node = new Proc(
      name,
      BIN,
      [
        'serve',
        ...(role === 'all' ? [] : ['--roles', role]),
        '--zone',
        zone,
        '--nats',
        this.bus ? this.nats.split(',')[this.bus(name)] : this.nats,
        '--listen',
        `127.0.0.1:${at}`,
        '--data-dir',
        dataOf(name),
        '--secret',
        SECRET,
        '--peer-secret',
        PEER_SECRET,
        ...this.flags,
        ...(has('edge') ? [] : ['--peer-listen', `127.0.0.1:${peer}`]),
        ...(has('ingest') ? ['--database-url', this.url] : []),
        ...(has('serve') ? ['--workers', 3] : []),
        ...(has('serve') || has('edge') ? ['--shapes', this.file, '--jwt-secret', JWT_SECRET] : []),
      ],
      { role, zone, port: at, ports: [at, peer], url: `http://127.0.0.1:${at}` },
    );
    this.nodes.push(node);
    return node;
  }
  of(role) {
    return this.procs.filter((n) => n.role === role || (n.role === 'all' && /ingest|store|serve/.test(role)));
  }
  get procs() {
    return [...this.nodes, ...this.buses].filter((n) => !n.retired);
  }
  async total(name, among = this.nodes) {
    return (await Promise.all(among.map((n) => n.metric(name).catch(() => 0)))).reduce((a, b) => a + b, 0);
  }
  async leader() {
    for (const n of this.of('ingest')) if (await n.metric('slot_held').catch(() => 0)) return n;
  }
  // Why the cluster is not whole, or nothing.
  async sickness() {
    for (const n of this.procs) {
      const r = await n.get(n.role === 'nats' ? '/healthz' : '/v1/health').catch((e) => ({ text: e.message }));
      if (r.status !== 200 || (n.role !== 'nats' && /JetStream/.test(r.text)))
        return `${n.name}: ${r.text.slice(0, 300)}`;
    }
    if (await this.total('store_shards_copying', this.of('store'))) return 'shards lack copies';
    if ((await this.total('log_unsaved_bytes', this.of('ingest'))) > 1e6) return 'the log is not being saved';
  }
  async ready(ms = 60000) {
    if (!(await until(async () => !(await this.sickness()), ms, 200))) abort(await this.sickness());
    await sleep(600);
    return this;
  }
  stop() {
    return Promise.all([...this.procs, ...this.balancers].map((p) => p.kill()));
  }
}
