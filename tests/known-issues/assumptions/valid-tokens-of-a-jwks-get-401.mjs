// Tokens that a key of the JWKS has signed get a 401, for which applications sign their users out.
//
// ES512 tokens, and those whose `alg` is `Ed25519` (RFC 9864), are always refused as "not a signed JWT".
//
// Promise: docs/permissions.md, the engine verifies a token "with the RSA, ECDSA or Ed25519 keys at --jwks-url. It reads those
//   every five minutes, and when it meets an unknown key."
// Control: ES256 and EdDSA tokens pass, and so does a new key with a new `kid`.
// Cause: in crates/http/src/access/tokens.rs, `jsonwebtoken::decode_header` knows neither algorithm.
import crypto from 'node:crypto';
import http from 'node:http';
import { Postgres, port, sleep, until } from '../lib.mjs';
import { Guarded, broken, verdict } from '../common.mjs';

const KINDS = {
  ES256: ['ec', 'P-256', 'sha256'],
  ES512: ['ec', 'P-521', 'sha512'],
  EdDSA: ['ed25519'],
  Ed25519: ['ed25519'],
};
let keys = [];
// Publishes a new key, in place of any with its id, and returns a token that it has signed.
function issue(alg, kid) {
  const [type, namedCurve, hash] = KINDS[alg],
    { publicKey, privateKey } = crypto.generateKeyPairSync(type, { namedCurve });
  keys = [
    ...keys.filter((key) => !kid || key.kid !== kid),
    { ...publicKey.export({ format: 'jwk' }), use: 'sig', alg, kid },
  ];
  const part = (it) => Buffer.from(JSON.stringify(it)).toString('base64url');
  const text = `${part({ alg, kid })}.${part({ sub: '7', exp: Math.ceil(Date.now() / 1000) + 3600 })}`;
  return `${text}.${crypto.sign(hash, Buffer.from(text), { key: privateKey, dsaEncoding: 'ieee-p1363' }).toString('base64url')}`;
}
const first = Object.fromEntries(Object.keys(KINDS).map((alg) => [alg, issue(alg, alg)])),
  issuer = port();
http.createServer((_, response) => response.end(JSON.stringify({ keys }))).listen(issuer, '127.0.0.1');

const pg = new Postgres();
await pg.database('app', `CREATE TABLE notes (id int PRIMARY KEY, owner text); CREATE INDEX ON notes (owner)`);
const node = await new Guarded(
  'engine',
  pg.url('app'),
  `[shapes.notes]\ntable = "notes"\nwhere = "owner = $1"\nparams = [{ claim = "sub" }]\n`,
  ['--jwks-url', `http://127.0.0.1:${issuer}/keys`],
).ready();
// The last refusal, if the token is not accepted within 12 s.
async function refusal(bearer) {
  let last;
  const passes = await until(
    async () => (last = await node.get('/v1/shapes/notes', { bearer, offset: '-1' })).status === 200,
    12000,
    1000,
  );
  return passes ? null : `${last.status} ${last.text}`;
}

for (const token of [first.ES256, first.EdDSA, issue('ES256', 'next')])
  if (await refusal(token)) broken('a token of the control was refused');
const problems = [],
  expect = async (what, token) => {
    const said = await refusal(token);
    if (said) problems.push(`${what} gets ${said}`);
  };
await sleep(3000);
await expect('a new key under the old kid', issue('ES256', 'next'));
await expect('a new key with no kid', issue('ES256'));
await expect('ES512', first.ES512);
await expect('Ed25519', first.Ed25519);
verdict(problems);
