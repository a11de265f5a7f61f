// Behind the shipped nginx, clients of a public shape learn of a TRUNCATE or a migration up to 30 s late, and those that catch
// up from one offset wait as long.
//
// With `proxy_cache_lock`, equal requests wait for the first. If its answer may not be cached, nginx lets only one more through,
// and the others look again after 500 ms. A 409 is never cached, and nor is a catch-up that ends with `up-to-date`.
//
// Promise: docs/guarantees.md, 2 s when clients "all reconnect" or a migration runs, with a configuration of docs/deployment.md.
// Trigger: 200 equal requests with `shared_cache_secret`. Control: the same with `secret`, which skips the cache.
// Cause: tools/testing/testbed/src/nginx.conf takes the lock for every such request, and `cache_control` in
//   crates/http/src/electric/reply.rs then forbids keeping the answer.
import { sleep } from '../lib.mjs';
import { SECRET, broken, verdict } from '../common.mjs';
import { clusterBehindNginx, status } from './support.mjs';

const CLIENTS = 200,
  { db, front } = await clusterBehindNginx();
let id = 1;
async function delays(parameter) {
  const shape = `/v1/shape?table=tasks&${parameter}=${SECRET}`;
  const place = async () => {
    await sleep(2500);
    const { headers } = await fetch(`http://127.0.0.1:${front}${shape}&offset=-1`);
    return `${shape}&handle=${headers.get('electric-handle')}&offset=${headers.get('electric-offset')}`;
  };
  const all = async (path, wanted) => {
    const got = await Promise.all(Array.from({ length: CLIENTS }, () => status(front, path)));
    if (!got.includes(wanted)) broken(`got ${got[0]}, and not ${wanted}`);
    return Date.now();
  };

  const away = await place();
  await db.query(`INSERT INTO tasks VALUES (${++id})`);
  await sleep(300);
  const returned = Date.now(),
    catchUp = (await all(away, 200)) - returned;

  const polls = all(`${await place()}&live=true`, 409);
  await sleep(1000);
  await db.query('TRUNCATE tasks');
  const truncated = Date.now();
  return { 'a catch-up': catchUp, 'the 409 of a TRUNCATE': (await polls) - truncated };
}
const control = await delays('secret');
if (Math.max(...Object.values(control)) > 2000) broken(`the control took ${JSON.stringify(control)}`);
verdict(
  Object.entries(await delays('shared_cache_secret')).map(
    ([what, ms]) => ms > 3000 && `${what} took ${ms} ms to reach all ${CLIENTS} clients, against ${control[what]} ms`,
  ),
);
