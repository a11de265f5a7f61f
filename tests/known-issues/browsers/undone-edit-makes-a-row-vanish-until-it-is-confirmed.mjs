// A user moves a row out of a filtered list and back, as by ticking a todo and undoing that. When the first write is confirmed, the row
// vanishes although the second is still pending, and stays away until that is confirmed too. Offline edits replay like this at each reconnection.
// The confirmed write takes the row out of every query, and a guess does nothing to a row that no query holds. Promise P49.
import { broken, need, stack, verdict } from '../writes/support.mjs';
import { connect, history, writesOf } from './support.mjs';

const app = await stack();

// Returns what the list shows from when both writes have been made.
async function tickAndUndo(user, holdsEveryRow) {
  await app.note(user, user, 'open');
  const client = connect(app, { sub: user }),
    writes = writesOf(client, app),
    list = client.query('notes', { where: "title = 'open'" });
  await Promise.all([list.ready, holdsEveryRow && client.query('notes').ready]);
  // The API gets the second write only once the client has seen the first confirmed.
  app.site.gateway = async ({ number }, pass) => {
    if (number === 2) await need('the first write was not confirmed', () => writes.pending.length < 2);
    return pass();
  };
  writes.run('rename', { id: user, title: 'done' });
  const undo = writes.run('rename', { id: user, title: 'open' }),
    seen = history(list, (rows) => rows.length);
  await undo.confirmed;
  return seen.join(', ');
}

const control = await tickAndUndo('ben', true);
if (control !== '1') broken(`the control showed ${control} rows`);
const seen = await tickAndUndo('ada', false);
verdict(seen !== '1' && `after the undo, the list had ${seen} rows in turn`);
