// A small cluster whose users follow their teams' tasks with our client, through HAProxy and two edges. Every flag has its default.
import { Cluster, Server, abort, env, port, sleep, token, until } from './cluster.mjs';
import path from 'node:path';
import WebSocket from 'ws';
const { createClient } = await import(`${env.SHAREDVIEW_CLIENT}/dist/index.js`),
  name = path.basename(process.argv[1], '.mjs');
export function verdict(problem) {
  console.log(problem ? `FAIL ${name}: ${problem}` : `ok ${name}`);
  process.exit(problem ? 1 : 0);
}
export const SHAPES = `[shapes.tasks]\ntable = "task"\nwhere = "team IN (SELECT team FROM member WHERE usr = $1)"\nparams = [{ claim = "sub" }]\n`;
export async function teams({ users = 12, ...options } = {}) {
  const postgres = await Server.create(port());
  await postgres.sql('CREATE DATABASE app', 'postgres');
  const db = await postgres.connect();
  await db.query(`CREATE TABLE member (usr int, team int, PRIMARY KEY (usr, team)); CREATE TABLE task (id int PRIMARY KEY, team int, written float8); CREATE INDEX ON task (team);
    INSERT INTO member SELECT u, 0 FROM generate_series(1, 100) u; INSERT INTO task SELECT i, i / 2, 0 FROM generate_series(0, 39999) i; ANALYZE`);
  const cluster = await new Cluster({
    url: `postgres://admin@127.0.0.1:${postgres.port}/app`,
    shapes: SHAPES,
    ...options,
  }).ready();
  const open = (user, url = cluster.balancers[0].url) =>
      createClient({ url, token: token(user), WebSocket, onError() {} }).query('tasks'),
    lists = Array.from({ length: users }, (_, i) => open(i + 1));
  // Task 0, which everybody has, holds the time of its last write. So `age` is how old a client's rows are.
  const age = (list) =>
    Date.now() - (list.written = list.rows.find((row) => row.id === 0)?.written ?? list.written ?? 0);
  let team = 0;
  (async () => {
    for (; ; await sleep(100)) await db.query(`UPDATE task SET written = ${Date.now()} WHERE id = 0`).catch(() => {});
  })();
  const settle = async (ms = 30000) => {
    if (!(await until(async () => lists.every((list) => age(list) < 1000) && !(await cluster.sickness()), ms)))
      abort('the clients are not current');
    await sleep(4000);
  };
  await settle();
  // Every user joins some teams that nobody has read, and leaves those of the last time.
  const move = (count = 8) =>
    db.query(
      `DELETE FROM member WHERE team > 0; INSERT INTO member SELECT u, t FROM generate_series(1, ${users}) u, generate_series(${team + 1}, ${(team += count)}) t`,
    );
  // Watches for so long. Returns each client's greatest age, and when each node first failed its health check.
  async function watch(ms) {
    const began = Date.now(),
      ages = lists.map(() => 0),
      alarms = new Map(),
      warnings = new Map();
    while (Date.now() < began + ms) {
      lists.forEach((list, i) => (ages[i] = Math.max(ages[i], age(list))));
      for (const n of cluster.nodes)
        n.get('/v1/health').then(
          (r) => {
            if (r.status !== 200 && !alarms.has(n)) alarms.set(n, Date.now() - began);
            if (/warn|reason/.test(r.text)) warnings.set(n, r.text);
          },
          () => {},
        );
      await sleep(250);
    }
    return { ages, alarms, warnings };
  }
  return { postgres, db, cluster, lists, open, age, settle, move, watch };
}
