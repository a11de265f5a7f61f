// With `organizationClaims`, two users who have the same `sub` from different issuers are taken for one. The second to sign in on a device
// is shown the first one's pending writes, and sends them with their own token. Without the option, those writes wait. Promise P56.
import { SHAPES, broken, need, sign, stack, until, verdict } from '../writes/support.mjs';
import { connect, writesOf } from './support.mjs';

const app = await stack({ shapes: SHAPES });

// Returns the issuers of the tokens with which the first user's write was sent.
async function switchIssuer(sub, options) {
  let token = sign({ iss: 'https://staff.example', sub, org_id: 'acme' });
  const issuers = new Set(),
    client = connect(app, {}, { token: () => token, onError() {} });
  let isOffline = true;
  const send = (write, { token }) => {
    if (isOffline) throw new Error('offline');
    issuers.add(JSON.parse(Buffer.from(token.split('.')[1], 'base64url')).iss);
    return fetch(`${app.site.url}/api/write`, {
      method: 'POST',
      headers: { authorization: `Bearer ${token}` },
      body: JSON.stringify(write),
    });
  };
  const writes = writesOf(client, app, { url: undefined, send, ...options });
  await client.query('notes').ready;
  writes.run('add', { id: sub, title: 'by a member of staff' });
  await need('the write was not tried', () => writes.error);
  token = sign({ iss: 'https://guests.example', sub, org_id: 'acme' });
  await client.refresh();
  const listed = writes.pending.length;
  isOffline = false;
  await until(async () => (await app.applied(sub)).length > 0, 8000);
  return { listed, issuers: [...issuers], applied: await app.applied(sub) };
}

const control = await switchIssuer('41', {});
if (control.listed + control.applied.length > 0) broken(`the control failed: ${JSON.stringify(control)}`);
const { listed, issuers, applied } = await switchIssuer('42', { organizationClaims: ['org_id'] });
verdict([
  applied.length > 0 && `the write of staff's user 42 was applied with a token of ${issuers}`,
  listed > 0 && "the guest's client listed it as pending",
]);
