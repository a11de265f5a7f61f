// An application in Node, in a process of its own, whose store is a file of SQLite or a PGlite. It runs the code that its parent sends.
import { createRequire } from 'node:module';
import { pathToFileURL } from 'node:url';
const root = process.env.SHAREDVIEW_CLIENT,
  require = createRequire(`${root}/package.json`),
  built = (name) => import(pathToFileURL(`${root}/dist/${name}.js`));
const { url, api, token, file, guesses, isPglite } = JSON.parse(process.argv[2]);
Object.assign(globalThis, { errors: [], refusals: [] });
let store;
if (isPglite) {
  const database = await require('@electric-sql/pglite').PGlite.create(file);
  await database.exec(
    'CREATE TABLE IF NOT EXISTS notes (id text PRIMARY KEY, user_id text, space text, title text, count int)',
  );
  store = (await built('pglite')).pgliteStore(database, { table: ({ name }) => (name === 'writers' ? null : name) });
} else {
  const database = new (require('node-sqlite3-wasm').Database)(file);
  store = (await built('sqlite')).sqliteStore((sql, values) => database.all(sql, values));
}
globalThis.client = (await built('index')).createClient({
  url,
  token,
  store,
  onError: (error) => errors.push(String(error)),
});
// biome-ignore lint/security/noGlobalEval: the script sends its functions as text, as it does to a page
globalThis.writes = (await built('writes')).createWrites(client, { url: api, guesses: eval(guesses)() });
writes.onRefusal((refusal) => refusals.push(refusal.message));
globalThis.notes = client.query('notes');
process.on('message', async ({ id, code, argument }) => {
  try {
    // biome-ignore lint/security/noGlobalEval: as above
    process.send({ id, value: await eval(code)(argument) });
  } catch (error) {
    process.send({ id, error: String(error) });
  }
});
process.send({ id: 0 });
