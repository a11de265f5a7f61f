// An engine named x has the publications sharedview_x and sharedview_x_facts. So one named x_facts (or `facts`, beside
// the default name) takes the other's second publication for its own first, and alters it. Different names are promised
// to keep engines apart.
import { Node, Postgres, sleep } from '../lib.mjs';
import { need, verdict } from './support.mjs';

const pg = new Postgres();
await pg.database('app', 'CREATE TABLE tasks (id int PRIMARY KEY)');
const node = new Node('node', pg.url('app'));
need(await node.healthy(), node.tail());
const { headers } = await node.shape({ table: 'tasks' });

async function resumeBeside(name) {
  const other = new Node(name, pg.url('app'), ['--name', name]);
  if (await other.healthy(8000)) await other.shape({ table: 'tasks' });
  await sleep(4000);
  await other.kill();
  await node.healthy();
  return (
    await node.shape({ table: 'tasks', handle: headers.get('electric-handle'), offset: headers.get('electric-offset') })
  ).status;
}

need((await resumeBeside('other')) === 200, 'the control disturbed the first engine');
const status = await resumeBeside('facts');
verdict([
  status !== 200 && `after an engine with --name facts started, a client of the default engine got a ${status}`,
]);
