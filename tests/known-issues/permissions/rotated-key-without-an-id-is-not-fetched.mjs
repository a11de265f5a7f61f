// If an issuer's keys have no `kid`, which is optional, or one keeps its `kid` when it is replaced, the engine does not read
// the JWKS when it meets a token under the new key. Valid tokens get a 401 for up to five minutes, which ends their streams.
// Promise: P74, "Public keys are read every 5 minutes, and at an unknown key".
// Trigger: the issuer replaces a key that has no id. Control: the same with an id for each key.
// Cause: Keys::for_id (crates/http/src/access/tokens.rs) asks for the JWKS only if no key could match by its id, and a
// missing id matches every key. Tokens::verify does not ask when all of those fail.
import http from 'node:http';
import { SignJWT, exportJWK, generateKeyPair } from 'jose';
import { Guarded, Postgres, broken, port, sync, until, verdict } from './support.mjs';
const postgres = new Postgres();
async function statusAfterRotation(name, idOf) {
  await postgres.database(name, `CREATE TABLE tasks (id int PRIMARY KEY, owner text)`);
  let published;
  const issuer = port();
  http.createServer((_, response) => response.end(JSON.stringify({ keys: [published] }))).listen(issuer, '127.0.0.1');
  const rotate = async (number) => {
    const { publicKey, privateKey } = await generateKeyPair('ES256');
    published = { ...(await exportJWK(publicKey)), ...idOf(number) };
    return new SignJWT({ sub: 'ann' })
      .setProtectedHeader({ alg: 'ES256', ...idOf(number) })
      .setExpirationTime('1h')
      .sign(privateKey);
  };
  const before = await rotate(1),
    shapes = `[shapes.tasks]\ntable = "tasks"\nwhere = "owner = $1"\nparams = [{ claim = "sub" }]\n`;
  const node = await new Guarded(name, postgres.url(name), shapes, [
    '--name',
    name,
    '--jwks-url',
    `http://127.0.0.1:${issuer}/keys`,
  ]).ready();
  if ((await sync(node, 'tasks', before)).status !== 200) broken('the first key is not accepted');
  const after = await rotate(2);
  let status;
  await until(async () => (status = (await sync(node, 'tasks', after)).status) === 200, 15000, 1000);
  await node.kill();
  return status;
}
if ((await statusAfterRotation('control', (number) => ({ kid: `key${number}` }))) !== 200)
  broken('a new key with a new id is not accepted');
const status = await statusAfterRotation('trigger', () => ({}));
verdict(status !== 200 && `a valid token under the issuer's new key still gets a ${status} after 15 s`);
