// tsc accepts a relation that the shape does not have, as long as a right one stands beside it or the shape has
// no relations at all. So a relation that a deploy has removed or renamed still compiles, and the query is refused at run time.
//
// Promise (docs/client.md): "With that file, TypeScript checks the names, parameters and relations of your shapes."
// Trigger: `include: { assignee: true, coments: true }`, and the like.
// Control: the same mistake on its own is rejected, and a right query is accepted.
// Cause: `query` in the client's src/api.ts, and the hooks, take `const Options extends OptionsOf<Name>`. TypeScript does not
// look for excess properties in a type parameter, and `IncludeOf` in src/shapes.ts is `{}` for a shape with no relations.
import fs from 'node:fs';
import path from 'node:path';
import { execFileSync, spawnSync } from 'node:child_process';
import { BIN, dir, env } from '../lib.mjs';
import { broken, token, verdict } from '../common.mjs';
import { tracker } from './support.mjs';
const { postgres, connect } = await tracker();
const RIGHT = ['issues', { include: { assignee: true, comments: true } }],
  ALONE = ['issues', { include: { coments: true } }];
const queries = [
  RIGHT,
  ALONE,
  ['issues', { include: { assignee: true, coments: true } }],
  ['people', { include: { issues: true } }],
];

fs.mkdirSync(path.join(dir, 'node_modules/@sharedview'), { recursive: true });
fs.symlinkSync(env.SHAREDVIEW_CLIENT, path.join(dir, 'node_modules/@sharedview/client'));
fs.writeFileSync(
  path.join(dir, 'shapes.d.ts'),
  execFileSync(BIN, ['types', '--shapes', path.join(dir, 'engine.toml'), '--database-url', postgres.url('tracker')]),
);
const calls = queries.map(([name, options]) => `client.query("${name}", ${JSON.stringify(options)})`);
fs.writeFileSync(
  path.join(dir, 'app.ts'),
  [`import { createClient } from '@sharedview/client'; const client = createClient({ url: '' })`, ...calls].join('\n'),
);
const { stdout } = spawnSync(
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
const compiles = queries.map((_, at) => !stdout.includes(`app.ts(${at + 2},`));
const client = connect(token('ada', 3600, { org_id: 1 })),
  runs = await Promise.all(
    queries.map((query) =>
      client.query(...query).ready.then(
        () => true,
        () => false,
      ),
    ),
  );
if (!compiles[0] || !runs[0] || compiles[1] || runs[1]) broken(`the control failed: ${stdout}`);
verdict(calls.map((call, at) => compiles[at] && !runs[at] && `${call} compiles and is refused`));
