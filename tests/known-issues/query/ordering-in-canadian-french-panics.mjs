// ICU's comparison is not transitive in a collation that reads accents backwards, such as "fr-CA-x-icu", which any
// client can name in COLLATE. Rust's sorts panic on such a comparison. So a user who can write titles and ask for a
// subset in that order kills a store node, and where a window is ordered so, one UPDATE kills every serve node that has
// it. Postgres sorts the same rows without failing. No request or row may crash a node.
import path from 'node:path';
import fs from 'node:fs';
import { Postgres, Node, env, rng, sleep } from '../lib.mjs';

const NAME = 'ordering-in-canadian-french-panics',
  ROUNDS = 12;
const end = (code, text) => {
  console.log(text);
  process.exit(code);
};
process.on('uncaughtException', (e) => end(2, `set-up failed: ${e.stack}`));

const pg = new Postgres(),
  db = await pg.database(
    'app',
    `CREATE TABLE notes (id serial PRIMARY KEY, owner int, title text); CREATE INDEX ON notes (owner)`,
  );
env.LD_LIBRARY_PATH = path.join(pg.bin, '../lib'); // Some builds of Postgres bring their own ICU, and the node needs the same one.
const node = new Node('node', pg.url('app'));
if (!(await node.healthy())) end(2, `set-up failed: ${node.tail()}`);
const at = (r) => ({ offset: r.headers.get('electric-offset'), handle: r.headers.get('electric-handle') });

// Each round has a new user with 200 notes. A title is ê, followed by up to four acute accents, grave accents and soft
// hyphens.
let owner = 0;

async function attempt(collation, scenario) {
  const statuses = new Set(),
    before = node.crashes.length,
    order = `title COLLATE "${collation}"`;
  for (let round = 0; round < ROUNDS; round++) {
    const random = rng(round),
      title = () =>
        'ê' + Array.from({ length: random.int(5) }, () => random.pick(['\u0301', '\u0300', '\u00ad'])).join('');
    const mine = { table: 'notes', where: `owner = ${++owner}` };
    const write = async (sql) => {
      await db.query(sql, [owner, Array.from({ length: 200 }, title)]);
      await sleep(100);
    };
    const ask = async (params) => {
      const r = await node.shape({ ...mine, ...params }, 10000);
      statuses.add(r.status);
      return r;
    };
    await write(`INSERT INTO notes (owner, title) SELECT $1, unnest($2::text[])`);
    await scenario(ask, order, () =>
      write(`UPDATE notes SET title = ($2::text[])[1 + id % 200] WHERE owner = $1 AND id % 2 = 0`),
    ).catch(() => sleep(1000));
    if (!node.child) {
      node.start();
      if (!(await node.healthy())) end(2, `set-up failed: ${node.tail()}`);
    }
  }
  return { crashes: node.crashes.length - before, statuses: [...statuses] };
}

const scenarios = {
  async subset(ask, order, edit) {
    const earlier = at(await ask({})),
      subset = { subset__order_by: order, subset__limit: 500 };
    await edit();
    await ask({ offset: 'now', ...subset });
    await ask({ log: 'changes_only', ...earlier, ...subset });
  },
  async window(ask, order, edit) {
    const window = { order_by: order, limit: 50 },
      first = await ask(window);
    await edit();
    await ask(first.status === 200 ? { ...window, ...at(first) } : window);
  },
};
const crashed = [];
for (const [name, scenario] of Object.entries(scenarios)) {
  const control = await attempt('fr-FR-x-icu', scenario),
    canadian = await attempt('fr-CA-x-icu', scenario);
  console.log(`${name}: fr-FR ${JSON.stringify(control)}, fr-CA ${JSON.stringify(canadian)}`);
  if (control.crashes || control.statuses.join() !== '200')
    end(2, 'set-up failed: the control did not pass. Does the node have the ICU that Postgres has?');
  if (canadian.crashes) crashed.push(`${canadian.crashes} of ${ROUNDS} rounds with a ${name}`);
}
const message = fs.readFileSync(node.log, 'utf8').match(/panicked at.*\n(.*)/)?.[1];
if (crashed.length)
  end(
    1,
    `FAIL ${NAME}: the node died in ${crashed.join(' and ')} ("${message}"); it should answer, or refuse the collation with a 400`,
  );
end(0, `ok ${NAME}`);
