// A guess that makes a new group puts it in the order of bytes, whereas the engine now orders groups by their collation.
// So the group is shown in a wrong place, and jumps when the write is confirmed. Promises P59 and P49.
import { broken, stack, verdict } from '../writes/support.mjs';
import { connect, history, writesOf } from './support.mjs';

const app = await stack();

// Returns the orders in which the three groups are shown.
async function addGroup(user, collation) {
  for (const title of ['adam', 'Zoe']) await app.note(user + title, user, title);
  const client = connect(app, { sub: user }),
    writes = writesOf(client, app),
    counts = client.query('notes', { groupBy: [`title COLLATE ${collation}`], select: { n: 'count(*)' } });
  await Promise.all([counts.ready, client.query('notes').ready]);
  const seen = history(counts, (rows) => rows.map((row) => row.title).join(' '));
  await writes.run('add', { id: user, title: 'bea' }).confirmed;
  await client.close();
  return seen.slice(1);
}

const control = await addGroup('ben', '"C"');
if (control.join() !== 'Zoe adam bea') broken(`the control showed ${control}`);
const seen = await addGroup('ada', 'sharedview.unicode');
if (seen.at(-1) !== 'adam bea Zoe') broken(`the engine's order is ${seen.at(-1)}`);
verdict(seen.length > 1 && `the groups were shown as ${seen.join(', and then as ')}`);
