// A client that resumes and reads slowly or not at all keeps its whole page of catch-up in memory, about 5 MiB here,
// and nothing bounds the sum. Pages of first syncs have `--first-sync-bytes`, but these have no such bound, so one
// caller can run a node out of memory. That breaks invariant 5, "every queue, cache and history has a bound". The
// control is as many stalled first syncs.
import net from 'node:net';
import { Postgres, sleep } from '../lib.mjs';
import { Engine, commit, range, run } from './timing.mjs';

const CLIENTS = 600,
  MOST_MIB = 1024; // Ten times the sum of the bounds that could apply: --first-sync-bytes, and --buffer-bytes twice.
await run('slow-readers-pin-catch-up-pages', async () => {
  const pg = new Postgres(),
    db = await pg.database(
      'app',
      `CREATE TABLE tasks (id int PRIMARY KEY, project_id int, title text); CREATE INDEX ON tasks (project_id);
    INSERT INTO tasks SELECT i, 2, md5(i::text) FROM generate_series(-50000, -1) i; ANALYZE`,
    );
  const engine = await Engine.start('tested', pg.url('app'), [
      '--linger',
      '1s',
      '--first-sync-bytes',
      '32MiB',
      '--buffer-bytes',
      '32MiB',
    ]),
    shape = (project, i) => ({ table: 'tasks', where: `project_id = ${project} AND id <> ${1e6 + i}` });
  const starts = [];
  for (const i of range(CLIENTS)) {
    const { headers } = await engine.shape(shape(1, i));
    starts.push({ handle: headers.get('electric-handle'), offset: headers.get('electric-offset') });
  }
  await engine.shape(shape(2, 0));
  await sleep(4000);
  for (const k of range(50))
    await commit(
      db,
      `INSERT INTO tasks SELECT i, 1, md5(i::text) FROM generate_series(${k * 1000}, ${k * 1000 + 999}) i`,
    );
  await sleep(1000);

  // Each client sends one request, 20 ms after the one before, and reads nothing.
  async function growth(params) {
    const before = engine.memory(),
      sockets = [];
    let peak = before;
    for (const i of range(CLIENTS)) {
      sockets.push(
        net
          .connect(engine.port, '127.0.0.1')
          .on('error', () => {})
          .pause(),
      );
      sockets[i].write(`GET /v1/shape?${new URLSearchParams(params(i))} HTTP/1.1\r\nhost: x\r\n\r\n`);
      await sleep(20);
      peak = Math.max(peak, engine.memory());
    }
    for (const _ of range(30)) {
      await sleep(100);
      peak = Math.max(peak, engine.memory());
    }
    sockets.forEach((it) => it.destroy());
    await sleep(2000);
    return peak - before;
  }
  const control = await growth((i) => ({ ...shape(2, i), offset: '-1' }));
  if (control > MOST_MIB) throw new Error(`the control grew by ${control} MiB`);
  const grown = await growth((i) => ({ ...shape(1, i), ...starts[i] }));
  return {
    wrong: grown > MOST_MIB,
    saw: `${CLIENTS} stalled resumes made the node grow by ${grown} MiB, which is ${(grown / CLIENTS).toFixed(1)} MiB each; as many stalled first syncs took ${control} MiB, and under ${MOST_MIB} MiB would be bounded`,
  };
});
