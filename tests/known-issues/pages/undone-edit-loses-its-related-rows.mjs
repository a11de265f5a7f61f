// A user moves a row out of a filtered list and back, as by ticking a todo and undoing that. When the first write is confirmed, the row
// stays but its related rows vanish: a `one` relation is null and a list is empty, until the second is confirmed too. Offline edits
// replay like this at each reconnection. Only rows that a guess has touched are handed on to the next draft. Promises P49 and P59.
import { broken, need, stack, verdict } from './support.mjs';

const app = await stack();

// Returns the owners that the list shows in turn, from when both writes have been made.
async function tickAndUndo(user, holdsEveryUser) {
  await app.db.query('INSERT INTO users VALUES ($1)', [user]);
  await app.note(user, user, 'open');
  const { client, writes } = app.connect(user, {
      async fetch(url, init) {
        if (init.body?.includes('"number":2')) await need('no write was confirmed', () => writes.pending.length < 2);
        return fetch(url, init);
      },
    }),
    list = client.query('notes', { where: "title = 'open'", include: { owner: true } }),
    show = () => list.rows.map(({ owner }) => owner?.id ?? 'null').join();
  await Promise.all([list.ready, holdsEveryUser && client.query('users').ready]);
  writes.run('rename', { id: user, title: 'done' });
  const undo = writes.run('rename', { id: user, title: 'open' }),
    seen = [show()];
  list.subscribe(() => seen.at(-1) !== show() && seen.push(show()));
  await undo.confirmed;
  return seen.join(', ');
}

const control = await tickAndUndo('ben', true);
if (control !== 'ben') broken(`the control showed ${control}`);
const seen = await tickAndUndo('ada', false);
verdict(seen !== 'ada' && `after the undo, the note's owner was ${seen} in turn`);
