// If Postgres's clock is 30 s ahead of the issuer's, a user who is let back in is sent a row that came and went while they were out.
//
// Promise: "Clocks affect only speed, and never an answer" (D97).
// Trigger: a shape with a claim other than `sub`, and a clock that is wrong by over 5 s.
// Control: the clock is right, and the user gets a 409.
// Cause: a `Lapse` is in the issuer's time, and is compared with the commit times in Postgres's log.
import { execFileSync } from 'node:child_process';
import { application, broken, dir, env, shape, sleep, sync, token, verdict } from './support.mjs';
const TITLE = 'written and deleted while the user was out';
const issue = (user, seconds) => ({ bearer: token(user, seconds, { org: 1, iat: Math.floor(Date.now() / 1000) }) });
async function afterALapse(label) {
  const { db, node } = await application(
    'CREATE TABLE tasks (id int PRIMARY KEY, org int, title text); CREATE INDEX ON tasks (org)',
    shape('tasks', 'org = $1', 'org'),
    { label },
  );
  await sync(node, '/v1/shapes/tasks', issue('bob', 60));
  const first = await sync(node, '/v1/shapes/tasks', issue('ann', 4));
  if (first.status !== 200) broken(`the first sync got ${first.shown}`);
  await sleep(12000);
  await db.query(`INSERT INTO tasks VALUES (1, 1, '${TITLE}')`);
  await db.query('DELETE FROM tasks');
  await sleep(10000);
  return sync(node, '/v1/shapes/tasks', issue('ann', 60), first);
}
const control = await afterALapse('right');
if (!control.refetches.includes('access_lapsed')) broken('the control did not refetch');

// Postgres reads the time with `gettimeofday`, and the engine does not.
execFileSync('cc', ['-shared', '-fPIC', '-o', `${dir}/ahead.so`, '-xc', '-'], {
  input: `#include <time.h>
    #include <sys/time.h>
    int gettimeofday(struct timeval *time, void *zone) {
      struct timespec now;
      clock_gettime(CLOCK_REALTIME, &now);
      *time = (struct timeval) { now.tv_sec + 30, now.tv_nsec / 1000 };
      return 0;
    }`,
});
env.LD_PRELOAD = `${dir}/ahead.so`;
const { seen } = await afterALapse('ahead');
verdict(seen.includes(TITLE) && 'the user was sent a row that was deleted 10 s before they were let back in');
