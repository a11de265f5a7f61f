// A huge value, as somebody might give to mean "no limit", passes the checks of the command line, and the node then
// panics on an overflow: at its start, or at its first client. It should work, or be refused with a message.
import { Node, Postgres, until } from '../lib.mjs';
import { need, verdict } from './support.mjs';

const pg = new Postgres();
await pg.database('app', 'CREATE TABLE tasks (id int PRIMARY KEY)');
let count = 0;

async function aborts(flag, value) {
  const node = new Node(`n${count++}`, pg.url('app'), ['--name', `n${count}`, flag, value]);
  await until(async () => {
    if (node.crashes.length) return true;
    const { headers } = await node.shape({ table: 'tasks' }, 5000);
    return (
      (
        await node.shape(
          { table: 'tasks', handle: headers.get('electric-handle'), offset: headers.get('electric-offset') },
          5000,
        )
      ).status === 200
    );
  }, 15000);
  await node.kill();
  return node.tail(500).includes('panicked') && `${flag} ${value}`;
}

need(!(await aborts('--lease', '100years')), 'the control');
const found = [await aborts('--first-sync-bytes', '18446744073709551615')];
for (const flag of ['--heartbeat', '--lease', '--request-timeout', '--page-timeout'])
  found.push(await aborts(flag, '18446744073709551615s'));
verdict([found.some(Boolean) && `the node panicked with ${found.filter(Boolean).join(', ')}`]);
