// What the scripts in this folder share: a small multi-tenant tracker, a node with its named shapes, and the client's modules.
import fs from 'node:fs';
import path from 'node:path';
import { pathToFileURL } from 'node:url';
import WebSocket from 'ws';
import { Postgres, dir, env } from '../lib.mjs';
import { Guarded } from '../common.mjs';
export const load = (file) => import(pathToFileURL(path.join(env.SHAREDVIEW_CLIENT, file)));
export const { createClient, dehydrate } = await load('dist/index.js');
// TanStack DB with the adapter. `tanstack-db-oldest` is the oldest release that the client supports.
export async function tanstack(release = '@tanstack/db') {
  const outfile = path.join(dir, `${release.replace(/\W/g, '')}.mjs`),
    { build } = await load('node_modules/esbuild/lib/main.js');
  await build({
    stdin: {
      contents: `export * from '@tanstack/db'; export * from './dist/tanstack.js'`,
      resolveDir: env.SHAREDVIEW_CLIENT,
    },
    absWorkingDir: env.SHAREDVIEW_CLIENT,
    alias: release === '@tanstack/db' ? {} : { '@tanstack/db': release },
    bundle: true,
    format: 'esm',
    outfile,
    logLevel: 'error',
  });
  return import(pathToFileURL(outfile));
}

export const SCHEMA = `
  CREATE TABLE members (user_id text, org_id int, PRIMARY KEY (user_id, org_id));
  CREATE TABLE people (id int PRIMARY KEY, org_id int NOT NULL, name text NOT NULL);
  CREATE TABLE issues (id int PRIMARY KEY, org_id int NOT NULL, title text NOT NULL, status text NOT NULL DEFAULT 'open',
    rank int NOT NULL DEFAULT 0, estimate int, assignee_id int REFERENCES people, due_at timestamptz);
  CREATE TABLE comments (id int PRIMARY KEY, org_id int NOT NULL, issue_id int NOT NULL REFERENCES issues ON DELETE CASCADE, body text NOT NULL);
  CREATE INDEX ON people (org_id); CREATE INDEX ON issues (org_id); CREATE INDEX ON issues (due_at);
  CREATE INDEX ON comments (org_id); CREATE INDEX ON comments (issue_id);
  INSERT INTO members VALUES ('ada', 1), ('ada', 2), ('ben', 2);`;
const shape = (name) => `[shapes.${name}]
table = "${name}"
where = "org_id = $2 AND org_id IN (SELECT org_id FROM members WHERE user_id = $1)"
params = [{ claim = "sub" }, { claim = "org_id" }]
`;
export const SHAPES = `${['people', 'comments', 'issues'].map(shape).join('\n')}
[shapes.issues.relations]
assignee = { shape = "people", on = { assignee_id = "id" }, one = true }
comments = { shape = "comments", on = { id = "issue_id" } }
`;

export async function tracker(sql = '', shapes = SHAPES) {
  const postgres = new Postgres(),
    db = await postgres.database('tracker', SCHEMA + sql);
  const node = await new Guarded('engine', postgres.url('tracker'), shapes).ready();
  const connect = (token, options) => createClient({ url: node.url, token, WebSocket, ...options });
  const deploy = (text) => {
    fs.writeFileSync(path.join(dir, 'engine.toml'), text);
    node.signal('SIGHUP');
  };
  return { postgres, db, node, connect, deploy };
}
export const pglite = async () => ({
  ...(await load('node_modules/@electric-sql/pglite/dist/index.js')),
  ...(await load('dist/pglite.js')),
});
