// What the scripts in this folder share: a verdict, the engine's other commands, and the client libraries.
import path from 'node:path';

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

export const libraries = (...packages) => Promise.all(packages.map((name) => import(name)));
