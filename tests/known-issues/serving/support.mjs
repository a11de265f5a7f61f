// What the scripts in this folder share: saved rows in memory, tokens with an organization, and a slow resume.
import { pathToFileURL } from 'node:url';
import { env } from '../lib.mjs';
import { token } from '../common.mjs';
import { start } from '../clock/support.mjs';

const { deviceStore } = await import(pathToFileURL(`${env.SHAREDVIEW_CLIENT}/dist/device.js`));

export const issue = (user, seconds, org = 1) => token(user, seconds, { org, iat: Math.floor(Date.now() / 1000) });

// Returns a function that opens the device's store.
export function device() {
  const saved = new Map();
  const memory = {
    read: async (owner) => new Map(saved.get(owner)),
    owners: async () => [...saved.keys()],
    async write(owner, records, head) {
      const mine = head === undefined ? new Map() : saved.get(owner);
      for (const [key, value] of records) value === null ? mine.delete(key) : mine.set(key, value);
      saved.set(owner, mine);
      return true;
    },
  };
  return () => deviceStore(memory);
}

// The tasks of organization 1, of which no title matches a search.
export const startTasks = (claim, flags) =>
  start(
    `CREATE TABLE task (id int PRIMARY KEY, org int, title text); CREATE INDEX ON task (org);
    INSERT INTO task SELECT n, 1, repeat(md5(n::text), 8) FROM generate_series(1, 2000) n`,
    `[shapes.tasks]\ntable = "task"\nwhere = "org = $1"\nparams = [{ claim = "${claim}" }]\n`,
    ['--linger', '1s', ...flags],
  );

export const search = (number) =>
  Array.from({ length: 100 }, (_, n) => `title ILIKE '%word_${number}_${n}%'`).join(' OR ');

export const MATCH = 'word 1 0, word 2 0';

// Makes a history that takes a search some seconds to pass. Only its last row matches.
export async function writeHistory(db) {
  for (let n = 0; n < 30; n++) await db.query('UPDATE task SET title = repeat(md5(title), 8)');
  await db.query(`INSERT INTO task VALUES (0, 1, '${MATCH}')`);
}
