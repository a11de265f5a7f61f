// With `max_offset_age`, a first sync that takes longer than that gets a 409 part of the way through, each time, although its client is never
// away. Here the age is 6 s, and each page of 1 MiB takes 0.7 s. docs/permissions.md warns of it, and the setting is off by default.
//
// Promise: a client refetches if it "was away for longer than" that age allows (docs/guarantees.md).
// Control: the same rows with no pause between pages.
// Cause: the age is applied to the position of a first sync's pages, which stays that of the first, as it is to a resume.
import { application, broken, shape, sleep, token, verdict } from './support.mjs';
const { node, db } = await application(
  `CREATE TABLE files (id int PRIMARY KEY, owner text, body text); INSERT INTO files SELECT n, 'ann', repeat('x', 1000) FROM generate_series(1, 20000) n`,
  `${shape('files', 'owner = $1')}[limits]\nmax_offset_age = "6s"\n`,
  { flags: ['--heartbeat', '2s'] },
);
setInterval(() => db.query('UPDATE files SET owner = owner WHERE id = 1'), 500);
async function download(pause) {
  let place = { offset: '-1' },
    restarts = 0;
  for (let n = 0; n < 60; n++) {
    const r = await node.get('/v1/shapes/files', { bearer: token('ann'), ...place });
    if (r.status === 400 || r.text.includes('up-to-date')) return null;
    restarts += r.status === 409;
    place = r.status === 200 ? { offset: r.offset, handle: r.handle } : { offset: '-1' };
    await sleep(pause);
  }
  return `a sync of about 20 pages had not ended after 60 requests, and had been restarted ${restarts} times`;
}
if (await download(0)) broken('the control did not end');
verdict(await download(700));
