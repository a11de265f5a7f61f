// A small cluster under load, behind HAProxy with the shipped configuration. Every node is its own process.
// One writer commits one transaction at a time and keeps a model of every user's rows, which is compared with Postgres at the end.
// Each client (an SSE stream that resumes from its offset) records every state. `judge` compares them with the model, transaction by transaction.
import fs from 'node:fs';
import http from 'node:http';
import os from 'node:os';
import { Postgres, Node, Proc, dir, env, nats, port, rng, sleep, until } from './lib.mjs';
export { sleep, until, port, dir, env };
export const end = (code, text) => {
  console.log(text);
  process.exit(code);
};
for (const e of ['uncaughtException', 'unhandledRejection'])
  process.on(e, (error) => end(2, `set-up failed: ${error?.stack ?? error}`));
const began = Date.now();
export const say = (text) => console.log(`${((Date.now() - began) / 1000).toFixed(1).padStart(6)}s ${text}`);
const mix = (id, n) => {
  let x = Math.imul(id + 1, 0x9e3779b1) ^ Math.imul(n + 7, 0x85ebca6b);
  x = Math.imul(x ^ (x >>> 15), 0x2c1b3c6d);
  return (x ^ (x >>> 13)) | 0;
};
export const quantiles = (a) => {
  a = [...a].sort((x, y) => x - y);
  return a.length
    ? [0.5, 0.99, 1].map((q) => Math.round(a[Math.min(a.length - 1, Math.floor(q * a.length))])).join('/')
    : '-';
};
export const cores = /Cpus_allowed_list:\s*(\S+)/
  .exec(fs.readFileSync('/proc/self/status', 'utf8'))[1]
  .split(',')
  .flatMap((r) => {
    const [a, b = a] = r.split('-').map(Number);
    return Array.from({ length: b - a + 1 }, (_, i) => a + i);
  });
const cpu = () => {
  const all = os.cpus();
  return cores.reduce(
    ([busy, total], c) => {
      const t = all[c].times,
        sum = t.user + t.nice + t.sys + t.irq + t.idle;
      return [busy + sum - t.idle, total + sum];
    },
    [0, 0],
  );
};
const agent = new http.Agent({ keepAlive: true, timeout: 10000 }),
  WINDOW = 20;

export class Watcher {
  constructor(rig, user, target = rig.front) {
    Object.assign(this, {
      rig,
      user,
      target,
      log: [],
      bytes: 0,
      refused: [],
      refetches: [],
      bad: [],
      isWindow: rig.isWindow(user),
    });
    this.reset();
    rig.clients.push(this);
    this.wake();
  }
  reset() {
    Object.assign(this, { rows: new Map(), sum: 0, offset: '-1', live: false });
    this.log.push({ start: true });
  }
  apply(m, time) {
    const h = m.headers;
    if (h.control === 'up-to-date') {
      this.live = true;
      this.offset = `${h.global_last_seen_lsn}_0`;
      this.upAt = time;
      return this.log.push({ lsn: Number(h.global_last_seen_lsn), sum: this.sum, time });
    }
    if (h.control) return;
    const id = Number(m.value.id),
      held = this.rows.get(id);
    if ((h.operation === 'insert') === (held !== undefined)) this.bad.push(`${h.operation} of ${id}`);
    if (held !== undefined) this.sum = (this.sum - mix(id, held)) | 0;
    if (h.operation === 'delete') this.rows.delete(id);
    else {
      const n = Number(m.value.n);
      this.rows.set(id, n);
      this.sum = (this.sum + mix(id, n)) | 0;
    }
    if (h.last) this.log.push({ xid: h.txids[0], sum: this.sum, time });
  }
  request() {
    return new Promise((done) => {
      const sse = this.live,
        p = new URLSearchParams({
          ...this.rig.shape(this.user),
          offset: this.offset,
          ...(this.handle && { handle: this.handle }),
          ...(sse && { live: 'true', live_sse: 'true' }),
        });
      this.req = http
        .get({ agent, host: '127.0.0.1', port: this.target.port, path: `/v1/shape?${p}`, timeout: 45000 }, (res) => {
          let text = '',
            run = [];
          const ok = res.statusCode === 200;
          res.setEncoding('latin1');
          res.on('data', (piece) => {
            this.bytes += piece.length;
            text += piece;
            if (!(ok && sse)) return;
            const events = text.split('\n\n');
            text = events.pop();
            for (const e of events)
              if (e.startsWith('data:')) {
                const m = JSON.parse(e.slice(5));
                run.push(m);
                if (m.headers.control === 'up-to-date') {
                  const now = Date.now();
                  this.handle = res.headers['electric-handle'];
                  for (const x of run) this.apply(x, now);
                  run = [];
                }
              }
          });
          res
            .on('error', () => {})
            .on('close', () => {
              if (!res.complete) return done(false);
              if (res.statusCode === 409) {
                this.refetches.push({ time: Date.now(), reason: res.headers['sharedview-refetch-reason'] });
                this.handle = res.headers['electric-handle'];
                this.reset();
                return done(true);
              }
              if (!ok) {
                this.refused.push({
                  time: Date.now(),
                  status: res.statusCode,
                  text: text.replace(/\s+/g, ' ').slice(0, 110),
                });
                return done(false);
              }
              if (!sse) {
                const now = Date.now();
                for (const m of JSON.parse(text)) this.apply(m, now);
                this.handle = res.headers['electric-handle'];
                this.offset = res.headers['electric-offset'];
              }
              done(true);
            });
        })
        .on('error', () => done(false))
        .on('timeout', function () {
          this.destroy();
        });
    });
  }
  // It asks again after 250 to 750 ms, so what is measured is the engine and not a client's back-off.
  wake() {
    const turn = (this.turn = {});
    this.awake = Date.now();
    this.live = false;
    this.upAt = 0;
    (async () => {
      while (this.turn === turn) if (!(await this.request())) await sleep(250 + Math.random() * 500);
    })();
  }
  sleep() {
    this.turn = null;
    this.awake = Infinity;
    this.req?.destroy();
  }
}

export class Rig {
  static async start(options) {
    const rig = new Rig();
    await rig.boot(options ?? {});
    return rig;
  }
  // A user is in two teams, a team has `projects` projects, and a project has `tasks` tasks. Every tenth user has a window.
  async boot({
    users = 400,
    teams = 200,
    projects = 5,
    tasks = 20,
    buses = 3,
    stores = 3,
    serves = 3,
    ingesters = 2,
    flags = [],
    settings = {},
    sql = '',
    clients = users,
    storeFlags = () => [],
    windows = true,
  }) {
    Object.assign(this, {
      users,
      teams,
      projects,
      tasks,
      flags,
      storeFlags,
      windows,
      clients: [],
      random: rng(Number(env.SEED ?? 1)),
      version: 0,
      commits: [],
      counters: new Map(),
      count: 0,
    });
    const total = teams * projects * tasks;
    this.n = new Float64Array(total);
    this.teamsOf = Array.from({ length: users }, (_, u) => [
      u % teams,
      ((u % teams) + 1 + ((u * 7) % (teams - 1))) % teams,
    ]);
    this.members = Array.from({ length: teams }, () => new Set());
    this.teamsOf.forEach((ts, u) => ts.forEach((t) => this.members[t].add(u)));
    this.pg = new Postgres({ shared_buffers: '128MB', max_wal_size: '512MB', ...settings });
    this.db = await this.pg.database(
      'app',
      `
      CREATE TABLE mem (usr int, team int, PRIMARY KEY (usr, team)); CREATE TABLE proj (id int PRIMARY KEY, team int); CREATE TABLE task (id int PRIMARY KEY, proj int, n int8, title text);
      CREATE INDEX ON proj (team); CREATE INDEX ON task (proj); INSERT INTO mem VALUES ${this.teamsOf.flatMap((ts, u) => ts.map((t) => `(${u},${t})`))};
      INSERT INTO proj SELECT p, p / ${projects} FROM generate_series(0, ${teams * projects - 1}) p; INSERT INTO task SELECT t, t / ${tasks}, 0, md5(t::text) || md5((-t)::text) || md5((t * 3)::text) FROM generate_series(0, ${total - 1}) t; ${sql}; ANALYZE`,
    );
    this.expected = Array.from({ length: users }, (_, u) => [{ at: -1, sum: this.stateOf(u) }]);
    this.bus = nats(buses);
    this.bus.procs.forEach((p, i) => (p.url = this.bus.url.split(',')[i]));
    this.nodes = [];
    this.ingesters = Array.from({ length: ingesters }, () => this.add('ingest'));
    this.stores = Array.from({ length: stores }, () => this.add('store'));
    this.serves = Array.from({ length: serves }, () => this.add('serve'));
    for (const node of this.nodes) if (!(await node.healthy(60000))) end(2, `set-up failed: ${node.tail()}`);
    this.front = { port: port() };
    fs.writeFileSync(
      `${dir}/haproxy.cfg`,
      `global\n maxconn 5000\n nbthread 1\nlisten sharedview\n mode http\n option http-no-delay\n balance roundrobin\n option httpchk GET /v1/health\n http-check expect status 200 error-status L7OKC
 default-server check inter 500ms fall 3 rise 1 on-marked-down shutdown-sessions\n option redispatch 1\n retries 3\n retry-on conn-failure empty-response\n timeout connect 1s\n timeout check 1s\n timeout client 90s\n timeout server 90s\n bind 127.0.0.1:${this.front.port}\n${this.serves.map((s) => ` server ${s.name} 127.0.0.1:${s.port}\n`).join('')}`,
    );
    this.haproxy = new Proc('haproxy', 'haproxy', ['-db', '-f', `${dir}/haproxy.cfg`]);
    await sleep(1000);
    for (let u = 0; u < clients; u++) new Watcher(this, u);
    if (!(await until(() => this.clients.every((c) => c.live), 90000)))
      end(2, 'set-up failed: the clients did not start');
    if (!(await this.copied())) end(2, 'set-up failed: the shards were not copied');
    this.writer = await this.pg.connect('app');
    this.rate = 0;
    this.moves = 0;
    this.rowsPerCommit = 1;
    this.writing = this.write();
    say('started');
  }
  add(role, more = [], url = this.bus.url) {
    const i = this.count++,
      peer = port(),
      node = new Node(`${role}${i}`, role === 'ingest' ? this.pg.url('app') : null, [
        '--nats',
        url,
        '--roles',
        role,
        '--peer-listen',
        `127.0.0.1:${peer}`,
        ...(role === 'store' ? this.storeFlags(peer, i) : []),
        ...this.flags,
        ...more,
      ]);
    node.peer = peer;
    node.role = role;
    this.nodes.push(node);
    return node;
  }
  isWindow(u) {
    return this.windows && u % 10 === 9;
  }
  shape(u) {
    return {
      table: 'task',
      where: `proj IN (SELECT id FROM proj WHERE team IN (SELECT team FROM mem WHERE usr = ${u}))`,
      ...(this.isWindow(u) && { order_by: 'n DESC', limit: WINDOW }),
    };
  }
  stateOf(u) {
    const size = this.projects * this.tasks;
    let ids = this.teamsOf[u].flatMap((t) => Array.from({ length: size }, (_, i) => t * size + i));
    if (this.isWindow(u)) ids = ids.sort((a, b) => this.n[b] - this.n[a] || a - b).slice(0, WINDOW);
    return ids.reduce((s, id) => (s + mix(id, this.n[id])) | 0, 0);
  }
  async commit(sql, isMove, changed) {
    const r = await this.writer.query(
        `${sql}; SELECT pg_current_xact_id()::xid AS xid, pg_current_wal_insert_lsn() - '0/0' AS lsn`,
      ),
      { xid, lsn } = r.at(-1).rows[0],
      at = this.commits.length;
    this.commits.push({ xid: Number(xid), from: Number(lsn), time: Date.now(), isMove });
    for (const [u, delta] of changed()) {
      const last = this.expected[u].at(-1).sum,
        sum = delta === null || this.isWindow(u) ? this.stateOf(u) : (last + delta) | 0;
      if (sum !== last) this.expected[u].push({ at, sum });
    }
  }
  update(ids) {
    const n = ++this.version;
    return this.commit(`UPDATE task SET n = ${n} WHERE id IN (${ids})`, false, () => {
      const deltas = new Map();
      for (const id of new Set(ids)) {
        const delta = mix(id, n) - mix(id, this.n[id]);
        this.n[id] = n;
        for (const u of this.members[Math.floor(id / this.projects / this.tasks)])
          deltas.set(u, ((deltas.get(u) ?? 0) + delta) | 0);
      }
      return deltas;
    });
  }
  move(u, to) {
    const [home, from] = this.teamsOf[u];
    while (to === undefined || to === home || to === from) to = this.random.int(this.teams);
    return this.commit(`UPDATE mem SET team = ${to} WHERE usr = ${u} AND team = ${from}`, true, () => {
      this.members[from].delete(u);
      this.members[to].add(u);
      this.teamsOf[u][1] = to;
      return [[u, null]];
    });
  }
  async write() {
    let updates = 0,
      moves = 0,
      last = Date.now();
    while (!this.stopped) {
      const now = Date.now(),
        s = Math.min(now - last, 500) / 1000;
      last = now;
      updates = Math.min(updates + s * this.rate, this.rate + 1);
      moves = Math.min(moves + s * this.moves, this.moves + 1);
      this.busy = true;
      if (moves >= 1) {
        moves--;
        await this.move(this.random.int(this.movers ?? this.users));
      } else if (updates >= 1) {
        updates--;
        await this.update(Array.from({ length: this.rowsPerCommit }, () => this.random.int(this.n.length)));
      } else {
        this.busy = false;
        await sleep(3);
      }
    }
  }
  load(rate = 100, moves = 3) {
    Object.assign(this, { rate, moves });
  }
  async quiet() {
    this.load(0, 0);
    await sleep(50);
    await until(() => !this.busy, 20000, 5);
  }
  async metrics(node) {
    const out = {};
    if (node.child)
      for (const l of (await node.get('/metrics', 1500).catch(() => ({ text: '' }))).text.split('\n')) {
        const m = /^sharedview_(\S+) (\S+)$/.exec(l);
        if (m) out[m[1]] = Number(m[2]);
      }
    return out;
  }
  async leader() {
    return until(async () => {
      for (const n of this.ingesters) if ((await this.metrics(n)).slot_held) return n;
    }, 30000);
  }
  async copied(ms = 60000) {
    return until(
      async () => {
        const ms = await Promise.all(
          this.nodes.filter((n) => n.role === 'store' && n.child && !n.frozen).map((n) => this.metrics(n)),
        );
        return (
          ms.every((m) => !m.store_shards_copying) &&
          ms.reduce((s, m) => s + m.store_shards, 0) === 256 * Math.min(2, ms.length)
        );
      },
      ms,
      300,
    );
  }
  // The statements and groups that the ingesters have read from Postgres, over all their lives.
  async source() {
    for (const n of this.ingesters)
      if (n.child && !n.frozen) {
        const pid = n.child.pid,
          m = await this.metrics(n);
        if (m.source_reads_total) this.counters.set(pid, [m.source_reads_total, m.source_groups_read_total ?? 0]);
      }
    return [...this.counters.values()].reduce((a, b) => [a[0] + b[0], a[1] + b[1]], [0, 0]);
  }
  async health(nodes = this.nodes) {
    return (
      await Promise.all(
        nodes
          .filter((n) => n.child && !n.frozen)
          .map(async (n) => {
            const r = await n.get('/v1/health', 2500).catch(() => ({ status: 'silent', text: '' }));
            return `${n.name}=${r.status}${r.status === 200 && !/warn/.test(r.text) ? '' : r.text.slice(0, 200)}`;
          }),
      )
    ).join(' ');
  }
  async retained() {
    return (
      Math.round(
        Number(await this.db.one(`SELECT max(pg_current_wal_lsn() - restart_lsn) FROM pg_replication_slots`)) / 1e5,
      ) / 10
    );
  }
  freeze(procs, on = true) {
    for (const p of procs) {
      p.frozen = on;
      p.signal(on ? 'SIGSTOP' : 'SIGCONT');
    }
  }
  // Lets a process run for `run` ms out of every `run + stop`, as a CPU quota or a noisy neighbour does. It returns the function that ends this.
  throttle(proc, run, stop) {
    const pid = proc.child.pid,
      t = new Proc(`throttle${port()}`, 'python3', [
        '-c',
        `import os,time\nfor _ in range(${Math.ceil(300000 / (run + stop))}):\n os.kill(${pid},19);time.sleep(${stop / 1000});os.kill(${pid},18);time.sleep(${run / 1000})`,
      ]);
    return async () => {
      await t.kill();
      proc.signal('SIGCONT');
    };
  }
  behind(c) {
    return c.awake !== Infinity && !(c.live && c.sum === this.expected[c.user].at(-1).sum);
  }
  // How old the oldest change is that this client lacks.
  staleness(c) {
    const E = this.expected[c.user];
    let k = E.length - 1;
    while (k > 0 && E[k].sum !== c.sum) k--;
    return c.live && k === E.length - 1 ? 0 : c.live ? Date.now() - this.commits[E[k + 1].at].time : Infinity;
  }
  late(ms = 2000, who = this.clients) {
    return who.filter((c) => c.awake !== Infinity && this.staleness(c) > ms).length;
  }
  async recovered(ms = 90000) {
    const t = Date.now();
    let calm = 0;
    return (await until(() => (calm = this.late(1000) ? 0 : calm + 1) >= 8, ms, 250))
      ? Math.max(0, Date.now() - t - 1750)
      : null;
  }
  // Runs `f`, and notes what is needed to report on that time.
  async phase(name, f) {
    const p = {
      name,
      from: Date.now(),
      cpu: cpu(),
      source: await this.source(),
      bytes: this.clients.reduce((s, c) => s + c.bytes, 0),
    };
    say(`-- ${name}`);
    p.note = (await f(p)) ?? '';
    p.to = Date.now();
    const [busy, total] = cpu(),
      source = await this.source();
    p.busy = Math.round((100 * (busy - p.cpu[0])) / (total - p.cpu[1]));
    p.source = source.map((x, i) => x - p.source[i]);
    p.bytes = this.clients.reduce((s, c) => s + c.bytes, 0) - p.bytes;
    (this.phases ??= []).push(p);
    return p;
  }
  async judge(settle = 60000) {
    await this.quiet();
    this.stopped = true;
    await until(() => !this.clients.some((c) => this.behind(c)), settle, 200);
    const C = this.commits,
      byXid = new Map(C.map((c, i) => [c.xid, i])),
      wrong = [];
    let states = 0;
    const check = await this.pg.connect('app');
    for (let u = 0; u < this.users; u += 7) {
      const s = this.shape(u),
        rows = (
          await check.query(
            `SELECT id, n FROM task WHERE ${s.where}${s.limit ? ` ORDER BY n DESC, id LIMIT ${s.limit}` : ''}`,
          )
        ).rows;
      if (rows.reduce((x, r) => (x + mix(Number(r.id), Number(r.n))) | 0, 0) !== this.expected[u].at(-1).sum)
        end(2, `set-up failed: the model of user ${u} is wrong`);
    }
    // The last commit whose statement ended before this position. It may or may not have committed by then, and all before it have.
    const upTo = (lsn) => {
      let lo = -1,
        hi = C.length - 1;
      while (lo < hi) {
        const m = (lo + hi + 1) >> 1;
        if (C[m].from <= lsn) lo = m;
        else hi = m - 1;
      }
      return lo;
    };
    for (const c of this.clients) {
      const E = this.expected[c.user];
      let k = null,
        seen = null;
      c.delays = [];
      if (this.behind(c)) wrong.push(`user ${c.user}: NoRecovery ${c.refused.at(-1)?.text ?? ''}`);
      for (const b of c.bad) wrong.push(`user ${c.user}: ${b}`);
      const indexAt = (at) => {
        let lo = 0,
          hi = E.length - 1;
        while (lo < hi) {
          const m = (lo + hi + 1) >> 1;
          if (E[m].at <= at) lo = m;
          else hi = m - 1;
        }
        return lo;
      };
      for (const e of c.log) {
        if (e.start) {
          k = null;
          continue;
        }
        states++;
        let j;
        if (e.xid) {
          j = indexAt(byXid.get(e.xid) ?? -1);
          if (E[j].at !== byXid.get(e.xid) || E[j].sum !== e.sum)
            wrong.push(`user ${c.user}: WrongState at xid ${e.xid}`);
          else if (k !== null && j !== k + 1) wrong.push(`user ${c.user}: Gap or duplicate at xid ${e.xid}`);
        } else {
          const at = upTo(e.lsn);
          j = [indexAt(at), indexAt(at - 1)].find((i) => E[i].sum === e.sum);
          if (j === undefined) {
            wrong.push(`user ${c.user}: WrongState at ${e.lsn}`);
            continue;
          }
          if (k !== null && j !== k) wrong.push(`user ${c.user}: Gap before ${e.lsn}`);
        }
        k = j;
        if (seen !== null)
          for (let i = seen + 1; i <= j; i++)
            c.delays.push([C[E[i].at].time, e.time - C[E[i].at].time, C[E[i].at].isMove]);
        seen = Math.max(seen ?? 0, j);
      }
      c.sleep();
    }
    for (const p of this.phases ?? []) {
      const who = p.who ?? this.clients.filter((c) => !c.sleeper),
        within = (t) => t >= p.from && t < p.to,
        all = who.map((c) => c.delays.filter((d) => within(d[0]))),
        tally = (f) => {
          const o = {};
          for (const x of f) o[x] = (o[x] ?? 0) + 1;
          return o;
        };
      p.worst = all.map((ds) => ds.reduce((m, d) => Math.max(m, d[1]), 0));
      p.slowest = Math.max(...p.worst);
      p.lateClients = p.worst.filter((x) => x > 2000).length;
      p.refetches = tally(this.clients.flatMap((c) => c.refetches.filter((r) => within(r.time)).map((r) => r.reason)));
      const kind = (f) => quantiles(all.flatMap((ds, i) => ds.filter((d) => f(who[i], d)).map((d) => d[1])));
      console.log(
        `PHASE ${p.name} (${((p.to - p.from) / 1000).toFixed(0)} s, cores ${p.busy}% busy, ${C.filter((c) => within(c.time)).length} commits): ms p50/p99/max: changes ${kind((c, d) => !c.isWindow && !d[2])}, moves ${kind((c, d) => !c.isWindow && d[2])}, windows ${kind((c) => c.isWindow)}; ${p.lateClients}/${who.length} clients over 2 s; refetches ${JSON.stringify(p.refetches)}; refusals ${JSON.stringify(tally(this.clients.flatMap((c) => c.refused.filter((r) => within(r.time)).map((r) => `${r.status} ${r.text}`))))}; Postgres read ${p.source[0]} times, ${p.source[1]} groups; ${(p.bytes / 1e6).toFixed(1)} MB sent. ${p.note}`,
      );
    }
    const crashes = this.nodes.filter((n) => n.crashes.length).map((n) => `${n.name}: ${n.crashes} ${n.tail(2)}`);
    console.log(
      `JUDGED ${states} states of ${this.clients.length} clients, ${C.length} commits: ${wrong.length} wrong ${wrong.slice(0, 4).join('; ')} ${crashes.length ? `CRASHES ${crashes}` : ''}`,
    );
    return wrong;
  }
}
