// Gives `sharedview status` a made-up NATS credentials file, and sees what it presents to a stand-in for a NATS server.
import { spawn } from 'node:child_process';
import fs from 'node:fs';
import net from 'node:net';
import path from 'node:path';
import { BIN, dir, port } from '../lib.mjs';
import { broken, verdict } from '../common.mjs';

// A user's seed is two bytes of prefix, 32 of key and a CRC-16, in base 32.
const bytes = [149, 0, ...Array(32).fill(7)];
const crc = bytes.reduce((sum, byte) => {
  sum ^= byte << 8;
  for (let bit = 0; bit < 8; bit++) sum = ((sum << 1) ^ (sum & 0x8000 ? 0x1021 : 0)) & 0xffff;
  return sum;
}, 0);
const seed = [...bytes, crc & 255, crc >> 8]
  .map((byte) => byte.toString(2).padStart(8, '0'))
  .join('')
  .replace(/.{1,5}/g, (bits) => 'ABCDEFGHIJKLMNOPQRSTUVWXYZ234567'[parseInt(bits.padEnd(5, '0'), 2)]);
const block = (name, text) => `-----BEGIN ${name}-----\n${text}\n------END ${name}------\n`;
const FILE = `${block('NATS USER JWT', 'eyJhIjoxfQ.eyJiIjoyfQ.c2ln')}\n${block('USER NKEY SEED', seed)}`;

const attempt = (text) =>
  new Promise((resolve) => {
    const p = port(),
      file = path.join(dir, `${p}.creds`);
    let child,
      error = '';
    fs.writeFileSync(file, text);
    net
      .createServer((socket) => {
        socket
          .on('error', () => {})
          .write(
            `INFO ${JSON.stringify({ server_id: 'n', version: '2.11.0', proto: 1, max_payload: 1048576, auth_required: true, nonce: 'abc' })}\r\n`,
          );
        socket.on('data', (data) => {
          const { jwt, sig } = JSON.parse(/CONNECT (.*)\r/.exec(data)?.[1] ?? '{}');
          if (jwt) {
            resolve({ presented: `${jwt} ${sig}` });
            child.kill('SIGKILL');
          }
        });
      })
      .listen(p, '127.0.0.1', () => {
        child = spawn(BIN, ['status', '--nats', `nats://127.0.0.1:${p}`, '--nats-credentials', file], {
          timeout: 20000,
        });
        child.stderr.on('data', (data) => (error += data));
        child.on('close', () => resolve({ error: error.trim().replace(file, 'the file') }));
      });
  });

export async function judge(edit) {
  const [control, edited] = [await attempt(FILE), await attempt(edit(FILE))];
  if (!control.presented) broken(`the control: ${control.error}`);
  verdict(edited.presented !== control.presented && (edited.error ?? 'other credentials were presented'));
}
