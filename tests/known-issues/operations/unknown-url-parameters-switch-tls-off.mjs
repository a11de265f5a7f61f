// A parameter of the database URL that the engine does not know is ignored in silence, even one that asks for security.
// libpq reads ssl=true as sslmode=require, and refuses a misspelt name. The engine falls back to `prefer`, so a server
// without TLS, or somebody on the path who says that there is none, is sent the password in clear.
import net from 'node:net';
import { port, sleep } from '../lib.mjs';
import { need, sharedview, verdict } from './support.mjs';

const impostor = port();
let heard = '';
net
  .createServer((client) =>
    client
      .on('error', () => {})
      .on('data', (data) => {
        heard += data;
        if (data.length === 8)
          client.write('N'); // No TLS here.
        else if (data[0] === 0)
          client.write(Buffer.from([82, 0, 0, 0, 8, 0, 0, 0, 3])); // Send the password in clear.
        else client.destroy();
      }),
  )
  .listen(impostor, '127.0.0.1');
await sleep(100);

async function leaks(query) {
  heard = '';
  await sharedview('doctor', '--database-url', `postgres://sync:hunter2@127.0.0.1:${impostor}/app?${query}`);
  return heard.includes('hunter2');
}

need((await leaks('sslmode=disable')) && !(await leaks('sslmode=require')), 'the controls');
const leaking = [];
for (const query of ['ssl=true', 'sslMode=verify-full', 'ssl-mode=verify-full', 'require_auth=scram-sha-256'])
  if (await leaks(query)) leaking.push(query);
verdict([
  leaking.length && `the password was sent in clear with ${leaking.join(', ')}. Each should be honoured or refused`,
]);
