// What the scripts in this folder share: Postgres's own tools, the engine's commands, and the documented way to prepare a database.
// Postgres 18 with all its tools is looked for in FULL_PG_BIN or under CACHE, and an older one in OLD_PG_BIN or Debian's place.
import { spawn } from 'node:child_process';
import path from 'node:path';
import { BIN, Node, Postgres, Proc, dir, env, port } from '../lib.mjs';
import { broken } from '../common.mjs';
export * from '../common.mjs';

export const OLD_PG = env.OLD_PG_BIN;
export const FULL_PG = env.FULL_PG_BIN;
export function postgres(settings = {}, from = null, bin = FULL_PG) {
  env.PG_BIN = bin;
  return new Postgres({ shared_buffers: '32MB', max_slot_wal_keep_size: '10GB', ...settings }, from);
}

export function run(command, args, input) {
  return new Promise((resolve) => {
    const child = spawn(command, args.map(String), { timeout: 90000, killSignal: 'SIGKILL', cwd: dir }),
      result = { out: '', err: '' };
    child.stdout.setEncoding('utf8').on('data', (d) => (result.out += d));
    child.stderr.setEncoding('utf8').on('data', (d) => (result.err += d));
    child.stdin.on('error', () => {}).end(input);
    child.on('close', (code, signal) => resolve({ ...result, code: code ?? signal }));
  });
}
export const psql = (url, sql, ...flags) => run(`${FULL_PG}/psql`, ['-qX', ...flags, url], sql);
export const doctor = (url, flags = [], binary = BIN) => run(binary, ['doctor', '--database-url', url, ...flags]);
// As docs/postgres.md says: the doctor runs as the engine's role, and an administrator runs what it prints.
export async function prepare(pg, database, role, flags = [], binary = BIN) {
  const printed = await doctor(pg.url(database, role), flags, binary);
  const applied = await psql(pg.url(database), printed.out, '-v', 'ON_ERROR_STOP=1');
  if (applied.code) broken(`the doctor's SQL failed: ${applied.err.slice(-400)}`);
  return printed;
}

// A node of any build, on a given port and directory, so that one can take another's place.
export function nodeOf(binary, label, url, flags = [], { listen = port(), data = path.join(dir, label) } = {}) {
  const proc = new Proc(label, binary, [
    'serve',
    ...(url ? ['--database-url', url] : []),
    '--listen',
    `127.0.0.1:${listen}`,
    '--data-dir',
    data,
    ...(flags.includes('--secret') ? [] : ['--insecure']),
    '--threads',
    2,
    '--drain-notice',
    '0s',
    ...flags,
  ]);
  return Object.assign(Object.setPrototypeOf(proc, Node.prototype), { port: listen, data, place: { listen, data } });
}
export async function started(node) {
  if (!(await node.healthy(60000))) broken(`the engine did not start: ${node.tail(4)}`);
  return node;
}
