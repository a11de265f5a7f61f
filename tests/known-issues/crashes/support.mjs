// What the scripts in this folder share.
import fs from 'node:fs';
import { sleep } from '../lib.mjs';
import { broken, token } from '../common.mjs';
export const owned = (table) =>
  `[shapes.${table}]\ntable = "${table}"\nwhere = "owner = $1"\nparams = [{ claim = "sub" }]\n`;
export const NOTES = 'CREATE TABLE notes (id int PRIMARY KEY, owner int, n int); INSERT INTO notes VALUES (1, 999, 0);';
export const residentMiB = (node) =>
  Math.round(Number(/VmRSS:\s+(\d+)/.exec(fs.readFileSync(`/proc/${node.child.pid}/status`, 'utf8'))[1]) / 1024);

// Another user follows one row of the table `notes`, which is written ten times a second, and a load balancer asks for the node's
// health. Returns a function that stops both, and gives the longest that each has waited, in milliseconds.
export async function bystander(pg, node) {
  const db = await pg.connect('app'),
    bearer = token(999),
    longest = { change: 0, health: 0 };
  let stopped = false;
  let at = await node.get('/v1/shapes/notes', { bearer, offset: -1 });
  if (at.status !== 200) broken(`the bystander got ${at.status} ${at.text}`);
  const timed = async (what, act) => {
    while (!stopped) {
      const began = await act();
      longest[what] = Math.max(longest[what], Date.now() - began);
      await sleep(100);
    }
  };
  const both = Promise.all([
    timed('change', async () => {
      const n = await db.one('UPDATE notes SET n = n + 1 RETURNING n'),
        began = Date.now();
      while (Date.now() - began < 100000) {
        const next = await node
          .get('/v1/shapes/notes', { bearer, offset: at.offset, handle: at.handle, live: true, ms: 100000 })
          .catch(() => ({}));
        if (next.status !== 200) await sleep(50);
        else if ((at = next).text.includes(`"n":"${n}"`)) break;
      }
      return began;
    }),
    timed('health', async () => {
      const began = Date.now();
      await node.get('/v1/health', { ms: 100000 }).catch(() => {});
      return began;
    }),
  ]);
  return async () => {
    stopped = true;
    await both;
    await db.end();
    return longest;
  };
}
