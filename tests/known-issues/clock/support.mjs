// What the scripts in this folder share: a database, a node with named shapes, and the client.
import path from 'node:path';
import { pathToFileURL } from 'node:url';
import WebSocket from 'ws';
import { Postgres, env } from '../lib.mjs';
import { Guarded, JWT_SECRET, token } from '../common.mjs';
export const { createClient } = await import(pathToFileURL(path.join(env.SHAREDVIEW_CLIENT, 'dist/index.js')));

export async function start(
  sql,
  shapes,
  flags = [],
  postgres = new Postgres({ shared_buffers: '128MB', max_wal_size: '512MB' }),
) {
  const db = await postgres.database('app', sql);
  const node = await new Guarded('engine', postgres.url('app'), shapes, ['--jwt-secret', JWT_SECRET, ...flags]).ready();
  const connect = (user, options) =>
    createClient({ url: node.url, token: () => token(user), WebSocket, raw: true, ...options });
  return { postgres, db, node, connect };
}
