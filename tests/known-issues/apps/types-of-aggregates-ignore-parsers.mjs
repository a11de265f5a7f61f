// With `--parser`, the types of aggregates are false. tsc accepts `count + 1n`, which throws, and refuses `count + 1`.
//
// Promise (docs/client.md): with the file from `sharedview types` "rows have their types ... If the client has `parsers`, add
// flags such as --parser timestamptz=Date".
// Trigger: the client has `parsers: { int8: Number, numeric: Number }`, and the types are printed with the matching flags.
// Control: the same with no parsers and no flags.
// Cause: `Measure` in the client's src/shapes.ts has `bigint` and `string` written in, and takes any `number` column for an
// `int4`. crates/sharedview/src/shapes/types.rs prints nothing from which it could learn of the parsers.
import fs from 'node:fs';
import path from 'node:path';
import { execFileSync, spawnSync } from 'node:child_process';
import { BIN, dir, env } from '../lib.mjs';
import { broken, token, verdict } from '../common.mjs';
import { tracker } from './support.mjs';
const { postgres, connect } = await tracker(`ALTER TABLE issues ADD price numeric, ADD views bigint;
  INSERT INTO issues (id, org_id, title, estimate, price, views) VALUES (1, 1, 'one', 3, 1.5, 7)`);
const select = { count: 'count(*)', points: 'sum(estimate)', mean: 'avg(estimate)', price: 'sum(price)' };
fs.mkdirSync(path.join(dir, 'node_modules/@sharedview'), { recursive: true });
fs.symlinkSync(env.SHAREDVIEW_CLIENT, path.join(dir, 'node_modules/@sharedview/client'));

async function falseTypes(parsers) {
  const flags = Object.keys(parsers).flatMap((name) => ['--parser', `${name}=number`]);
  fs.writeFileSync(
    path.join(dir, 'shapes.d.ts'),
    execFileSync(BIN, [
      'types',
      '--shapes',
      path.join(dir, 'engine.toml'),
      '--database-url',
      postgres.url('tracker'),
      ...flags,
    ]),
  );
  const totals = connect(token('ada', 3600, { org_id: 1 }), { parsers }).query('issues', { select });
  await totals.ready;
  // Each line gives the type a value of the kind that the client has really returned. `unknown` would pass.
  const names = Object.keys(select);
  fs.writeFileSync(
    path.join(dir, 'app.ts'),
    [
      `import { createClient } from '@sharedview/client'; const totals = createClient({ url: '' }).query('issues', { select: ${JSON.stringify(select)} })`,
      ...names.map(
        (name) =>
          `export const ${name} = (real: ${typeof totals.rows[0][name]}): (typeof totals.rows)[0]['${name}'] => real`,
      ),
    ].join('\n'),
  );
  const { stdout, status } = spawnSync(
    process.execPath,
    [
      path.join(env.SHAREDVIEW_CLIENT, 'node_modules/typescript/bin/tsc'),
      '--noEmit',
      '--strict',
      '--target',
      'es2022',
      '--module',
      'preserve',
      'app.ts',
      'shapes.d.ts',
    ],
    { cwd: dir, encoding: 'utf8' },
  );
  const errors = [
    ...stdout.matchAll(/app\.ts\((\d+),\d+\): error TS2322: Type '(\w+)' is not assignable to type '([^']+)'/g),
  ];
  if (status !== 0 && errors.length === 0) broken(`tsc failed: ${stdout}`);
  return errors.map(([, line, real, typed]) => `${select[names[line - 2]]} is a ${real} and is typed ${typed}`);
}
const control = await falseTypes({});
if (control.length) broken(`the control failed: ${control}`);
verdict(await falseTypes({ int8: Number, numeric: Number }));
