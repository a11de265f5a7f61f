// Postgres rejects a handler's statement, and the handler's library throws an error of its own, as Objection does. `applyWrite` has
// seen the rejection, but looks for it only in that error and its `cause`. So the write is never refused. It is tried for ever,
// and all the user's later writes wait. Promise P52.
import { until } from '../lib.mjs';
import { broken, stack, verdict } from './support.mjs';

const app = await stack();

// Adds a note that is there already, and then another. Returns what is wrong after 15 tries.
async function addTwice(user, field) {
  await app.note(user, user);
  let tries = 0;
  const { client, writes } = app.connect(user, {
    fetch(url, init) {
      if (init.body?.includes('addByModel')) tries++;
      return fetch(url, init);
    },
  });
  await client.query('notes').ready;
  writes.run('addByModel', { id: user, field });
  writes.run('add', { id: `${user}'s next` });
  await until(() => writes.pending.length === 0 || tries >= 15, 60000);
  return (
    writes.pending.length > 0 &&
    `a write that breaks a primary key was tried ${tries} times, and ${writes.pending.length} writes are stuck`
  );
}

const control = await addTwice('ben', 'cause');
if (control) broken(`with a cause, ${control}`);
verdict(await addTwice('ada', 'nativeError'));
