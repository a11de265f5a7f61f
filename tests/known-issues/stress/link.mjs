// A small cluster whose leading ingest node reaches Postgres over a link that can be narrowed. The standby's link is direct.
import net from 'node:net';
import { Rig, end, port, say, sleep } from '../rig.mjs';

// The control and the test run side by side, so their nodes need different names, and they start in turn.
let rigs = 0,
  starting = Promise.resolve();
class NumberedRig extends Rig {
  first = 10 * rigs++;
  add(...all) {
    this.count ||= this.first;
    return super.add(...all);
  }
  shape(user) {
    return { ...super.shape(user), columns: 'id,proj,n' };
  }
}

async function start() {
  const rig = new NumberedRig();
  await rig.boot({ users: 20, teams: 20, tasks: 50, buses: 1, serves: 1, stores: 1, ingesters: 1 });
  const link = { port: port(), limit: Infinity, passed: 0 };
  net
    .createServer((engine) => {
      const postgres = net.connect(rig.pg.port, '127.0.0.1');
      for (const [one, other] of [
        [engine, postgres],
        [postgres, engine],
      ])
        one
          .setNoDelay(true)
          .on('error', () => {})
          .on('close', () => other.destroy());
      engine.pipe(postgres);
      (async () => {
        let due = 0;
        for await (const piece of postgres)
          for (let at = 0; at < piece.length; at += 4096) {
            const part = piece.subarray(at, at + 4096);
            engine.write(part);
            link.passed += part.length;
            due = Math.max(due, Date.now() - 20) + (1000 * part.length) / link.limit;
            if (due > Date.now()) await sleep(due - Date.now());
          }
      })().catch(() => {});
    })
    .listen(link.port, '127.0.0.1');

  const [standby] = rig.ingesters,
    leader = rig.add('ingest');
  await leader.kill();
  leader.args = leader.args.map((argument) => String(argument).replace(`:${rig.pg.port}/`, `:${link.port}/`));
  leader.start();
  rig.ingesters.push(leader);
  await leader.healthy();
  // A standby that has just started has seen no handover, so it spares nobody.
  await standby.kill('SIGTERM');
  await sleep(1500);
  standby.start();
  await standby.healthy();
  if ((await rig.leader()) !== leader) end(2, 'set-up failed: the wrong node leads');
  return { rig, link, leader, standby };
}

// Runs `job` every `every` ms beside 20 small commits a second. The job changes only titles, which no client asks for.
// After 31 s with a good link, the link is narrowed to half of what the stream has needed. Returns the worst lateness of both spells.
export async function trial(label, every, job) {
  const { rig, link, leader } = await (starting = starting.then(start)),
    writer = await rig.pg.connect('app');
  await starting;
  let isOver = false;
  rig.load(20, 0);
  const jobs = (async () => {
    for (let due = Date.now(); !isOver; due += every) {
      await sleep(due - Date.now());
      await job(writer);
    }
  })();
  const watch = async (ms) => {
    let worst = 0;
    for (const stop = Date.now() + ms; Date.now() < stop; await sleep(250))
      worst = Math.max(worst, ...rig.clients.map((client) => rig.staleness(client)));
    return worst;
  };
  link.passed = 0;
  const good = await watch(31000);
  link.limit = link.passed / 31 / 2;
  const slow = await watch(60000),
    stayed = Boolean((await rig.metrics(rig.ingesters[0])).slot_held) === false;
  say(
    `${label}: ${good} ms late with a good link, and ${slow} ms at ${Math.round(link.limit / 1000)} kB/s; the leader ${stayed ? 'stayed' : 'was replaced'}; ${await rig.health([leader])}`,
  );
  link.limit = Infinity;
  isOver = true;
  await jobs;
  return { good, slow, stayed, wrong: (await rig.judge()).slice(0, 2) };
}

export function judge(name, control, test, what) {
  if (control.good > 2000 || test.good > 2000 || control.slow > 12000 || control.wrong.length)
    end(2, `the control failed: ${JSON.stringify({ control, test })}`);
  if (test.wrong.length) end(1, `FAIL ${name}: ${test.wrong[0]}`);
  if (test.slow <= 12000) end(0, `ok ${name}`);
  end(
    1,
    `FAIL ${name}: with ${what}, changes were ${Math.round(test.slow / 1000)} s late after 60 s of a slow link, and the leader ${test.stayed ? 'still led' : 'was replaced too late'} (${(control.slow / 1000).toFixed(1)} s with the same writes spread evenly)`,
  );
}

// Commits this many transactions, each of which gives `rows` tasks a new title.
export const retitle = (writer, commits, rows) =>
  writer.query(`DO $$ DECLARE low int; BEGIN FOR i IN 1..${commits} LOOP
  low := random() * ${5000 - rows};
  UPDATE task SET title = md5(random()::text) || md5(id::text) || md5(title) WHERE id >= low AND id < low + ${rows};
  COMMIT; END LOOP; END $$`);
