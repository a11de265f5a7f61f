// An anonymous WebSocket is charged for the bytes that it sends, and not for what they inflate and parse to. One
// compressed `open` of under 1 KiB becomes 72 KiB of text and thousands of parsed entries, which the node keeps while
// it waits a second over each wrong secret. That breaks "closes it if it would hold more than 256 KiB" and
// --anonymous-bytes (SECURITY.md).
import WebSocket from 'ws';
import { Postgres, sleep } from '../lib.mjs';
import { Engine, setUpFailed, verdict } from './support.mjs';

const CONNECTIONS = 1800,
  ALLOWED_MIB = 64;
const pg = new Postgres();
await pg.database('app', 'CREATE TABLE t (id int PRIMARY KEY)');
const guesses = Array.from({ length: 100 }, () => ({ id: 1, handle: '', url: '/v1/shape?secret=x' })),
  rest = Array.from({ length: 3200 }, () => ({ id: 1, handle: '' }));
const frame = JSON.stringify({ type: 'open', shapes: [...guesses, ...rest] });
if (frame.length > 72 * 1024) setUpFailed('the frame is over the limit');

async function growth(name, perMessageDeflate) {
  const node = await new Engine(name, pg.url('app'), null, [
    '--name',
    name,
    '--anonymous-bytes',
    `${ALLOWED_MIB}MiB`,
  ]).ready();
  await sleep(1000);
  const before = node.memory(),
    sockets = [];
  for (let i = 0; i < CONNECTIONS; i++) {
    const socket = new WebSocket(`ws://127.0.0.1:${node.port}/v1/channel`, { perMessageDeflate }).on('error', () => {});
    sockets.push(socket);
    await new Promise((go) => socket.on('open', () => socket.send(frame, go)).on('close', go));
  }
  await sleep(35000 * perMessageDeflate + 2000); // longer than --request-timeout
  const mib = node.memory() - before,
    open = sockets.filter((it) => it.readyState === WebSocket.OPEN).length;
  console.log(`${name}: ${open} connections are still open, and the node has grown by ${mib} MiB`);
  if (node.crashes.length) setUpFailed(`the node has ended: ${node.tail(3)}`);
  sockets.forEach((it) => it.terminate());
  await node.kill();
  return { mib, open };
}

await growth('plain', false); // for comparison: here the cost is charged at least in part
const { mib, open } = await growth('compressed', true);
verdict(
  !(mib <= 4 * ALLOWED_MIB) &&
    `${open} connections with no credentials hold ${mib} MiB (${Math.round((mib * 1024) / open)} KiB each) after 37 s. --anonymous-bytes is ${ALLOWED_MIB} MiB, and each may hold 256 KiB`,
);
