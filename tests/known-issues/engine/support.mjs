// What the scripts in this folder share: tokens for an organization, and its tasks.
import { start } from '../clock/support.mjs';
import { token } from '../common.mjs';

export const issue = (user, seconds, claims) =>
  token(user, seconds, { org: 1, iat: Math.floor(Date.now() / 1000), ...claims });

// `title` is an expression of the row's number, `n`.
export const startTasks = (count, title = `'task ' || n`, ...rest) =>
  start(
    `CREATE TABLE task (id int PRIMARY KEY, org int, title text); CREATE INDEX ON task (org);
    INSERT INTO task SELECT n, 1, ${title} FROM generate_series(1, ${count}) n`,
    '[shapes.tasks]\ntable = "task"\nwhere = "org = $1"\nparams = [{ claim = "org" }]\n',
    ...rest,
  );
