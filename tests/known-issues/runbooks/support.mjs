// What the scripts in this folder share: the operator's tools, and a file of shapes.
import fs from 'node:fs';
import path from 'node:path';
import { dir } from '../lib.mjs';
export * from '../lib.mjs';
export * from '../operator/support.mjs';

export function file(name, text) {
  fs.writeFileSync(path.join(dir, name), text);
  return path.join(dir, name);
}
export const ownedRows = (table) =>
  `[shapes.${table}]\ntable = "${table}"\nwhere = "owner = $1"\nparams = [{ claim = "sub" }]\n`;
