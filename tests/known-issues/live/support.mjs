// What the scripts of this folder share: verdicts, a crowd of subscribers, and a bystander who times its changes.
import http from 'node:http';
import { sleep } from '../lib.mjs';

export const end = (code, text) => {
  console.log(text);
  process.exit(code);
};
for (const event of ['uncaughtException', 'unhandledRejection'])
  process.on(event, (error) => end(2, `set-up failed: ${error?.stack ?? error}`));

const agent = new http.Agent({ keepAlive: true });
export const request = (node, params) =>
  new Promise((resolve, reject) => {
    http
      .get(
        { agent, host: '127.0.0.1', port: node.port, path: `/v1/shape?${new URLSearchParams(params)}` },
        (response) => {
          let text = '';
          response
            .setEncoding('utf8')
            .on('data', (piece) => (text += piece))
            .on('error', reject);
          response.on('end', () => resolve({ status: response.statusCode, headers: response.headers, text }));
        },
      )
      .on('error', reject);
  });

// One shape over HTTP. `rows` is by key.
export class Follower {
  constructor(node, shape) {
    Object.assign(this, { node, shape, rows: new Map(), place: { offset: '-1' }, refetches: 0 });
  }
  // One request. Returns whether it ended with `up-to-date`.
  async step(live = false) {
    const { status, headers, text } = await request(this.node, {
      ...this.shape,
      ...this.place,
      ...(live && this.place.offset !== '-1' && { live: 'true' }),
    });
    if (status === 503 || status === 429) return sleep(200).then(() => false);
    if (status === 409) {
      this.refetches++;
      this.rows.clear();
      this.place = { offset: '-1', handle: headers['electric-handle'] };
      return false;
    }
    if (status !== 200) throw new Error(`${status} ${text}`);
    this.place = { offset: headers['electric-offset'], handle: headers['electric-handle'] };
    const messages = JSON.parse(text);
    for (const {
      key,
      value,
      headers: { operation },
    } of messages) {
      if (operation === 'delete') this.rows.delete(key);
      else if (operation) this.rows.set(key, { ...this.rows.get(key), ...value });
    }
    return messages.at(-1)?.headers.control === 'up-to-date';
  }
  async sync() {
    while (!(await this.step()));
    return this;
  }
}

// Syncs many shapes, a few at a time.
export async function syncAll(node, shapes) {
  const followers = shapes.map((shape) => new Follower(node, shape));
  let next = 0;
  await Promise.all(
    Array.from({ length: 16 }, async () => {
      while (next < followers.length) await followers[next++].sync();
    }),
  );
  return followers;
}

export async function bystander(node, db) {
  const follower = await new Follower(node, { table: 'pulse', where: 'id = 1' }).sync(),
    written = new Map();
  let n = Number(await db.one('SELECT n FROM pulse')),
    worst = 0,
    writes = true,
    reads = true;
  const writer = (async () => {
    while (writes) {
      written.set(++n, Infinity);
      const own = n;
      await db.query(`UPDATE pulse SET n = ${n}`);
      if (written.has(own)) written.set(own, Date.now());
      await sleep(100);
    }
  })();
  (async () => {
    while (reads) {
      await follower.step(true).catch(() => sleep(100));
      const seen = Number([...follower.rows.values()][0]?.n);
      for (const [number, at] of written)
        if (number <= seen) {
          worst = Math.max(worst, Date.now() - at);
          written.delete(number);
        }
    }
  })();
  // Returns the longest that a write took to arrive, in milliseconds.
  return async (patience = 60000) => {
    writes = false;
    await writer;
    for (const until = Date.now() + patience; written.size && Date.now() < until;) await sleep(50);
    reads = false;
    return Math.max(worst, ...[...written.values()].map((at) => Date.now() - at));
  };
}
