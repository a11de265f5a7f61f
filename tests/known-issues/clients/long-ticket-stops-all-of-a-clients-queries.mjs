// A proxy lists the documents that a user may see, as in `id = ANY($1)`. When the list reaches 1,500 uuids the engine still serves it
// (the URL has 59 KB of the 64 KiB allowed), and hands out a ticket that is longer than a channel's frame may be. From the next
// renewal the node closes every channel of that client. All its queries, the unrelated ones too, stay "behind" for good, with no error.
//
// Promises: B4, D39 (a shape that ends leaves the others going), D41, D28.
// Trigger: the list grows from 1,000 to 1,500 ids. Control: it grows to 1,200.
// Cause: `Ticket::issue` (crates/http/src/access/tickets.rs) puts the whole query in base64, a third longer, and a frame has 72 KiB.
// `Core.#reject` (src/core.ts) fails only joining queries at a 413, so a member's ticket is sent again on every link.
import { Postgres, sleep, until } from '../lib.mjs';
import { Guarded, JWT_SECRET, broken, token, verdict } from '../common.mjs';
import { SCHEMA, SHAPES } from '../apps/support.mjs';
import { app } from './browser.mjs';
import { proxy } from './proxy.mjs';
const postgres = new Postgres(),
  db = await postgres.database(
    'tracker',
    `${SCHEMA} INSERT INTO issues (id, org_id, title) VALUES (1, 1, 'old');
  CREATE TABLE documents (id uuid PRIMARY KEY); INSERT INTO documents SELECT gen_random_uuid() FROM generate_series(1, 2000)`,
  );
const node = await new Guarded('engine', postgres.url('tracker'), SHAPES, [
  '--jwt-secret',
  JWT_SECRET,
  '--ticket-lifetime',
  '6s',
]).ready();
const ids = (await db.query('SELECT id FROM documents')).rows.map(({ id }) => id);
let count;
const { browser, device } = await app(
  `import { createClient } from './dist/index.js'; window.errors = [];
  const client = createClient({ url: '${node.url}', token: '${token('ada', 3600, { org_id: 1 })}', onError: (error) => errors.push(String(error)) });
  window.issues = client.query('issues'); window.documents = client.query({ url: '/api/documents' });`,
  {
    handle: proxy(node, {
      documents: () => ({ table: 'documents', where: 'id = ANY($1)', 'params[1]': `{${ids.slice(0, count)}}` }),
    }),
  },
);
async function run(grown) {
  count = 1000;
  const page = await (await device())();
  if (!(await until(() => page.evaluate('issues.status === "live" && documents.rows.length === 1000'), 30000)))
    broken('the queries never loaded');
  count = grown;
  await sleep(5000);
  await db.query(`UPDATE issues SET title = '${grown}'`);
  const arrived = await until(
    () =>
      page.evaluate(
        `issues.rows[0]?.title === '${grown}' && (documents.status === 'error' || documents.rows.length === ${grown})`,
      ),
    30000,
  );
  const state = await page.evaluate(
    'JSON.stringify({ issues: [issues.status, issues.rows[0]?.title, issues.error?.message], documents: [documents.status, documents.rows.length, documents.error?.message], errors })',
  );
  await page.close();
  return !arrived && `30 s after a change to another query, with ${grown} ids: ${state}`;
}
const [control, problem] = [await run(1200), await run(1500)];
await browser.close();
if (control) broken(`the control failed: ${control}`);
verdict(problem);
