// What the scripts of this folder share.
import { createRequire } from 'node:module';
import { env, until } from '../lib.mjs';
import { broken } from '../common.mjs';
const require = createRequire(`${env.CLIENTS}/package.json`),
  { createCollection } = require('@tanstack/db'),
  { electricCollectionOptions } = require('@tanstack/electric-db-collection');

// Follows `tasks` with Electric's collection. The result tells whether that confirms a write which is still open.
export async function follow(node, cast = '') {
  const tasks = createCollection(
    electricCollectionOptions({
      getKey: (row) => row.id,
      shapeOptions: { url: `http://127.0.0.1:${node.port}/v1/shape`, params: { table: 'tasks' }, onError: () => ({}) },
    }),
  );
  tasks.subscribeChanges(() => {});
  await tasks.preload();

  return async (db, id) => {
    await db.query(`INSERT INTO tasks VALUES (${id})`);
    if (!(await until(() => tasks.has(id), 90000))) broken('the collection gets no changes');
    const xid = Number(
      await db.one(`BEGIN; INSERT INTO tasks VALUES (${-id}); SELECT pg_current_xact_id()${cast}::text`),
    );
    const isConfirmed = await tasks.utils.awaitTxId(xid, 2000).then(
      () => true,
      () => false,
    );
    await db.query('ROLLBACK');
    return isConfirmed && `awaitTxId(${xid}) resolved while that transaction was open, and it was then rolled back`;
  };
}
