// What the scripts of this folder share: Postgres, an engine, the API's process, and our client with optimistic writes.
import { createRequire } from 'node:module';
import { fileURLToPath, pathToFileURL } from 'node:url';
import { Postgres, Proc, env, port, until } from '../lib.mjs';
import { Guarded, broken, token } from '../common.mjs';

export { broken, verdict } from '../common.mjs';
const built = (name) => import(pathToFileURL(`${env.SHAREDVIEW_CLIENT}/dist/${name}.js`));
export const need = async (what, f, ms = 20000) => (await until(f, ms)) || broken(what);
const WebSocket = createRequire(`${env.SHAREDVIEW_CLIENT}/package.json`)('ws');
const { createClient } = await built('index');
const { createWrites } = await built('writes');

const SCHEMA = `
  CREATE TABLE notes (id text PRIMARY KEY, user_id text NOT NULL, title text NOT NULL);
  CREATE INDEX ON notes (user_id);
  CREATE TABLE users (id text PRIMARY KEY);
  CREATE TABLE writers (user_id text, writer text, PRIMARY KEY (user_id, writer),
    number int NOT NULL DEFAULT 0, refusals jsonb NOT NULL DEFAULT '{}', written_at timestamptz NOT NULL DEFAULT now());`;
const shape = (name) => `[shapes.${name}]\ntable = "${name}"\nwhere = "user_id = $1"\nparams = [{ claim = "sub" }]\n`;
const SHAPES = `${shape('notes')}relations.owner = { shape = "users", on = { user_id = "id" }, one = true }
  ${shape('writers')}[shapes.users]\ntable = "users"`;
const guesses = {
  add: (tables, { id }) => tables.insert('notes', { id, title: id }),
  rename: (tables, note) => tables.update('notes', note),
  addByModel() {},
};

export async function stack() {
  const pg = new Postgres({ shared_buffers: '32MB' }),
    db = await pg.database('app', SCHEMA),
    engine = await new Guarded('engine', pg.url('app'), SHAPES).ready(),
    apiPort = port(),
    url = `http://127.0.0.1:${apiPort}`;
  new Proc('api', process.execPath, [fileURLToPath(new URL('api.mjs', import.meta.url)), apiPort, pg.url('app')]);
  await need('the API did not start', async () => (await fetch(url)).ok);
  function connect(user, options) {
    const client = createClient({ url: engine.url, token: token(user), WebSocket, ...options });
    return { client, writes: createWrites(client, { url, guesses }) };
  }
  const note = (id, user, title = id) => db.query('INSERT INTO notes VALUES ($1, $2, $3)', [id, user, title]);
  return { db, engine, connect, note };
}
