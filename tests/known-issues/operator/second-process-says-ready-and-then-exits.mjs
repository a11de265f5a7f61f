// A second process with a mistake in a flag answers 202, so the deployment stops the first. It then exits, and nothing serves.
//
// Promise: docs/deployment.md#replacing-a-single-process, 202 "means that it could take over".
// Trigger: an --allow-scan that names a table with its database. Control: the same flag, spelt rightly.
// Cause: `serve` (crates/sharedview/src/serve.rs) checks most flags before it stands by, but `serve_config` (roles.rs), which reads
//   this one, runs only after `wait_for_directory`.
import { BIN, until } from '../lib.mjs';
import { broken, nodeOf, postgres, started, verdict } from './support.mjs';

const pg = postgres();
await pg.database('app', 'CREATE TABLE countries (id int PRIMARY KEY)');
let serving = await started(nodeOf(BIN, 'first', pg.url('app')));
async function replace(label, table) {
  const next = nodeOf(BIN, label, pg.url('app'), ['--refuse-scans', '--allow-scan', table], { data: serving.data });
  await until(async () => next.crashes.length || (await next.get('/v1/health')).status === 202, 20000);
  if ((await next.get('/v1/health').catch(() => ({}))).status !== 202) return { refused: true };
  await serving.kill('SIGTERM');
  serving = next;
  return {
    problem:
      !(await next.healthy(15000)) &&
      `it answered 202, and once the first had been stopped it exited with ${next.crashes}: ${next.tail(1)}`,
  };
}
const control = await replace('control', 'public.countries');
if (control.refused || control.problem) broken(`the control failed: ${JSON.stringify(control)}`);
verdict((await replace('second', 'app.public.countries')).problem);
