// What the scripts in this folder share: the client, and a network between it and a node.
import net from 'node:net';
import path from 'node:path';
import { pathToFileURL } from 'node:url';
import { env, port, sleep } from '../lib.mjs';
export const { createClient } = await import(pathToFileURL(path.join(env.SHAREDVIEW_CLIENT, 'dist/index.js')));

// A TCP proxy. Each connection's answers come at `bytesPerSecond`. `down()` closes all connections and refuses new ones, until `up()`.
export class Link {
  constructor(target, bytesPerSecond = Infinity) {
    Object.assign(this, { target, bytesPerSecond, port: port(), pairs: new Set(), bytes: 0 });
    this.url = `http://127.0.0.1:${this.port}`;
    net
      .createServer({ noDelay: true }, (a) => {
        a.on('error', () => {});
        if (this.isDown) return void a.destroy();
        const b = net.connect({ host: '127.0.0.1', port: this.target, noDelay: true }),
          pair = { a, b };
        let sending;
        this.pairs.add(pair);
        a.on('data', (bytes) => pair.isSilent || b.write(bytes)).on('close', () => {
          if (!pair.isSilent) {
            b.destroy();
            this.pairs.delete(pair);
          }
        });
        const send = async (bytes) => {
          b.pause();
          for (let at = 0; at < bytes.length && !a.destroyed; at += 4096) {
            const part = bytes.subarray(at, at + 4096);
            this.bytes += part.length;
            a.write(part);
            if (this.bytesPerSecond < Infinity) await sleep((1000 * part.length) / this.bytesPerSecond);
          }
          b.resume();
        };
        b.on('error', () => {})
          .on('data', (bytes) => pair.isSilent || (sending = send(bytes)))
          .on('close', async () => {
            await sending;
            if (!pair.isSilent) a.end();
          });
      })
      .listen(this.port, '127.0.0.1');
  }
  cut() {
    for (const { a, b } of this.pairs) {
      a.destroy();
      b.destroy();
    }
    this.pairs.clear();
  }
  // The present connections carry nothing more, and neither end is told.
  silence() {
    for (const pair of this.pairs) pair.isSilent = true;
  }
  down() {
    this.isDown = true;
    this.cut();
  }
  up() {
    this.isDown = false;
  }
}
