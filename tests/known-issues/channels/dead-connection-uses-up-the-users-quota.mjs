// After its connection has died silently, a client with many queries cannot resume: they get 429s, lose their rows and stay "loading".
//
// Promises: a client can have 1,000 queries; after 6 s of silence it resumes on any node with just the changes that it missed; it
//   refetches only for the listed causes.
// Trigger: default limits, a client with 600 queries behind a proxy, and a change of network. The proxy's connection to the node stays
//   open and is read, as a load balancer's is until its own TCP gives up on the client. With fewer queries it takes several such changes.
// Control: the connection is closed, so the node hears of it.
// Cause: each shape of a channel holds one of `requests_per_user` (`Member::authorize` in crates/http/src/channel/member.rs), whose default
//   equals the limit on one client's queries. A resume does not replace the channel that it continues, and a node never asks a channel's
//   client for a sign of life. `Core.#resumeWithout` and `Core.#reject` then throw away rows that were exact at the cursor.
import WebSocket from 'ws';
import { Postgres, sleep, until } from '../lib.mjs';
import { Guarded, broken, token, verdict } from '../common.mjs';
import { Link, createClient } from './support.mjs';

const QUERIES = 600,
  postgres = new Postgres({ shared_buffers: '32MB' }),
  db = await postgres.database(
    'app',
    `
  CREATE TABLE docs (id int PRIMARY KEY, owner text, version int); CREATE INDEX ON docs (owner);
  INSERT INTO docs SELECT g, 'ann', 0 FROM generate_series(1, ${QUERIES}) g; ANALYZE`,
  );
const node = await new Guarded(
  'engine',
  postgres.url('app'),
  '[shapes.docs]\ntable = "docs"\nwhere = "owner = $1"\nparams = [{ claim = "sub" }]\n',
).ready();
const link = new Link(node.port),
  client = createClient({ url: link.url, token: token('ann'), WebSocket });
const queries = Array.from({ length: QUERIES }, (_, i) => client.query('docs', { where: 'id = $1', values: [i + 1] }));
const current = (version) =>
  queries.filter(({ status, rows }) => status === 'live' && rows[0]?.version === version).length;
async function arrives(version, ms) {
  await db.query(`UPDATE docs SET version = ${version}`);
  return until(() => current(version) === QUERIES, ms);
}

if (!(await arrives(1, 60000))) broken('the queries did not load');
link.cut();
if (!(await arrives(2, 20000))) broken('the control did not resume');
await sleep(1000);
link.silence();
const hasResumed = await arrives(3, 60000),
  loading = queries.filter(({ status }) => status === 'loading');
verdict(
  !hasResumed &&
    `60 s after the connection fell silent, ${current(3)} of ${QUERIES} queries are current, and ${loading.length} have lost their rows: ${loading[0]?.error?.message}`,
);
