// A user leaves an organization, their token expires, and later they are let in again. Their client, which has kept its place, is then
// sent everything that was written and deleted while they had no access. It takes no forged request: this is Electric's unmodified client,
// which goes on asking after each 403.
//
// Promise: "A client gets only the rows that its secret or token allows", and a user can get only "the rows that they were allowed to see
//   since their stream began" (SECURITY.md).
// Trigger: access by a claim, or by a proxy, is taken away and given back within `--retention`.
// Control: a second device of that user, which starts a new stream with the same new token.
// Cause: `Holder::check` in crates/http/src/access/holder.rs. A seal says where a stream began, and not until when its user had access.
import { ShapeStream } from '@electric-sql/client';
import { application, broken, need, shape, sleep, token, verdict } from './support.mjs';
const { db, node } = await application(
  `CREATE TABLE docs (id int PRIMARY KEY, org text, body text); CREATE INDEX ON docs (org); INSERT INTO docs VALUES (1, 'acme', 'welcome')`,
  shape('docs', 'org = $1', 'org'),
);
let isMember = true,
  refusals = 0;
const current = () => token('carol', 3, { iat: Math.floor(Date.now() / 1000), ...(isMember && { org: 'acme' }) });
function open() {
  const bodies = [];
  new ShapeStream({
    url: `${node.url}/v1/shapes/docs`,
    headers: { authorization: () => `Bearer ${current()}` },
    onError: async (error) => {
      refusals += error.status === 403;
      await sleep(1000);
      return {};
    },
  }).subscribe((messages) => void bodies.push(...messages.flatMap((m) => m.value?.body ?? [])));
  return bodies;
}
const laptop = open();
await need('no first sync', () => laptop.includes('welcome'));
isMember = false;
await need('the user was not refused', () => refusals > 0);
await sleep(9000);
await db.query(`INSERT INTO docs VALUES (2, 'acme', 'complaint about carol')`);
await sleep(500);
await db.query('DELETE FROM docs WHERE id = 2');
await sleep(4000);
if (laptop.length > 1) broken(`rows came without access: ${laptop}`);
isMember = true;
await db.query(`INSERT INTO docs VALUES (3, 'acme', 'welcome back')`);
await need('the stream did not go on', () => laptop.includes('welcome back'));
const phone = open();
await need('no first sync of the control', () => phone.includes('welcome back'));
if (phone.includes('complaint about carol')) broken('the control was sent the deleted row');
verdict(
  laptop.includes('complaint about carol') &&
    'the returning user was sent "complaint about carol", which was written and deleted while the engine was refusing them',
);
