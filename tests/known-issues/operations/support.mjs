// What the scripts in this folder share: a verdict, the engine's other commands, and the client libraries.
import { spawn } from 'node:child_process';
import fs from 'node:fs';
import path from 'node:path';
import { BIN, env } from '../lib.mjs';

const name = path.basename(process.argv[1], '.mjs');

export function verdict(failures) {
  failures = failures.filter(Boolean);
  console.log(failures.length ? `FAIL ${name}: ${failures.join('; ')}` : `ok ${name}`);
  process.exit(failures.length ? 1 : 0);
}

export function need(condition, what) {
  if (!condition) {
    console.log(`the set-up failed: ${what}`);
    process.exit(2);
  }
  return condition;
}

for (const event of ['uncaughtException', 'unhandledRejection'])
  process.on(event, (error) => need(false, error?.stack ?? error));

export function run(command, args, { input, ...options } = {}) {
  return new Promise((resolve) => {
    const child = spawn(command, args.map(String), { timeout: 60000, killSignal: 'SIGKILL', ...options }),
      result = { out: '', err: '' };
    child.stdout.on('data', (d) => (result.out += d));
    child.stderr.on('data', (d) => (result.err += d));
    child.stdin.on('error', () => {}).end(input);
    child.on('close', (code, signal) => resolve({ ...result, code: code ?? signal }));
  });
}

export const sharedview = (...args) => run(BIN, args);
export const projectFile = (file) =>
  fs.readFileSync(path.join(need(env.PROJECT, 'set PROJECT to a checkout'), file), 'utf8');

export const libraries = (...packages) => Promise.all(packages.map((name) => import(name)));
