// The serve node's cache of groups takes several times `--hot-group-bytes`, once users sort their lists in a few ways. With the
// default of 1 GiB that is gigabytes for which the operator has not planned.
//
// Promise: `--hot-group-bytes` is that cache's memory (docs/configuration.md), and "every queue, cache and history has a bound"
// (docs/guarantees.md).
// Trigger: windows over enough projects to fill the cache, and then the same windows in three other orders.
// Control: the gauge while the cache fills, in one order.
// Cause: `Image::sorted` (crates/serve/src/hot_groups/image.rs) keeps up to four sets of sort keys for each group. It charges the
// meter but never asks for room, and `Register` drops a group only when that changes, or has not been read for 90 s.
import fs from 'node:fs';
import { Node, Postgres, sleep } from '../lib.mjs';
import { PULSE, end, syncAll } from './support.mjs';

const NAME = 'sorted-lists-outgrow-the-cache-of-groups',
  PROJECTS = 500,
  TASKS = 1000,
  LIMIT = 64;
const pg = new Postgres(),
  db = await pg.database(
    'app',
    `${PULSE}
  CREATE TABLE tasks (id int PRIMARY KEY, project_id int NOT NULL, priority int NOT NULL, status text NOT NULL, title text NOT NULL);
  INSERT INTO tasks SELECT t, t / ${TASKS}, t % 5, (ARRAY['open', 'done'])[1 + t % 2], md5(t::text) || ' ' || md5((-t)::text) || ' needs another look'
    FROM generate_series(0, ${PROJECTS * TASKS - 1}) t;
  CREATE INDEX ON tasks (project_id); ANALYZE`,
  );
const node = new Node('node', pg.url('app'), ['--hot-group-bytes', `${LIMIT}MiB`]);
if (!(await node.healthy())) end(2, `set-up failed: ${node.tail()}`);
await syncAll(node, [{ table: 'pulse', where: 'id = 1' }]);
async function sortBy(order_by) {
  await syncAll(
    node,
    Array.from({ length: PROJECTS }, (_, project) => ({
      table: 'tasks',
      where: `project_id = ${project}`,
      order_by,
      limit: 10,
    })),
  );
  // The cache is swept as the log moves.
  for (let tick = 0; tick < 30; tick++) await db.query('UPDATE pulse SET n = n + 1').then(() => sleep(100));
  const cache = Math.round(/^sharedview_hot_group_bytes (\S+)/m.exec((await node.get('/metrics')).text)[1] / 2 ** 20);
  const resident = Math.round(
    /VmRSS:\s+(\d+)/.exec(fs.readFileSync(`/proc/${node.child.pid}/status`, 'utf8'))[1] / 1024,
  );
  console.log(`after ORDER BY ${order_by}: the cache has ${cache} MiB, and the process ${resident} MiB`);
  return cache;
}
const control = await sortBy('id DESC');
if (control < LIMIT / 2 || control > 1.25 * LIMIT) end(2, `the control has ${control} MiB`);
let most = 0;
for (const order of ['title', 'priority DESC, title', 'status, title']) most = Math.max(most, await sortBy(order));
if (most > 1.5 * LIMIT) end(1, `FAIL ${NAME}: the cache took ${most} MiB with --hot-group-bytes ${LIMIT}MiB`);
end(0, `ok ${NAME}`);
