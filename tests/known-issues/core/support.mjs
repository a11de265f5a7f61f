// What the scripts in this folder share.
import fs from 'node:fs';
import WebSocket from 'ws';
import { sleep } from '../lib.mjs';
export const cpuSeconds = (node) => {
  const f = fs.readFileSync(`/proc/${node.child.pid}/stat`, 'utf8').split(' ');
  return (Number(f[13]) + Number(f[14])) / 100;
};
export const PULSE = {
  sql: 'CREATE TABLE pulse (id int PRIMARY KEY, at float8); INSERT INTO pulse VALUES (1, 0);',
  shape: '[shapes.pulse]\ntable = "pulse"\nwhere = "id = 1"\n',
};
// The row of `pulse` has the time of its last write, so `age` says how old the rows of a client that follows it are.
export async function beat(postgres) {
  const db = await postgres.connect('app');
  (async () => {
    for (; ; await sleep(100)) await db.query(`UPDATE pulse SET at = ${Date.now()}`);
  })();
}
export const age = (query) => Date.now() - (query.at = query.rows[0]?.at ?? query.at ?? 0);
export async function commits(db, count, sql) {
  for (let done = 0; done < count; done += 500)
    await db.query(`DO $$BEGIN FOR i IN 1..${Math.min(500, count - done)} LOOP ${sql}; COMMIT; END LOOP; END$$`);
}
// Options for clients whose network can be switched off.
export function network() {
  const sockets = [];
  let isOff = false;
  class Socket extends WebSocket {
    constructor(url) {
      super(url);
      this.on('error', () => {});
      isOff ? setImmediate(() => this.terminate()) : sockets.push(this);
    }
  }
  return {
    options: { WebSocket: Socket, transport: 'websocket', onError() {} },
    off() {
      isOff = true;
      sockets.splice(0).forEach((it) => it.terminate());
    },
    on() {
      isOff = false;
    },
  };
}
