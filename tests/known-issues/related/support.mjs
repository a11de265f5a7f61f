// What the scripts in this folder share: a database, a node with named shapes, and the client.
import fs from 'node:fs';
import path from 'node:path';
import { pathToFileURL } from 'node:url';
import WebSocket from 'ws';
import { Postgres, dir, env } from '../lib.mjs';
import { Guarded, token } from '../common.mjs';
export { WebSocket };
export const load = (file) => import(pathToFileURL(path.join(env.SHAREDVIEW_CLIENT, file)));
export const { createClient } = await load('dist/index.js');

export async function start(sql, shapes, flags) {
  const postgres = new Postgres({ shared_buffers: '128MB', max_wal_size: '512MB' }),
    db = await postgres.database('app', sql);
  const node = await new Guarded('engine', postgres.url('app'), shapes, flags).ready();
  const connect = (user, options) => createClient({ url: node.url, token: () => token(user), WebSocket, ...options });
  const deploy = (text) => {
    fs.writeFileSync(path.join(dir, 'engine.toml'), text);
    node.signal('SIGHUP');
  };
  return { postgres, db, node, connect, deploy };
}
