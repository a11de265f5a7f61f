// In a SQL_ASCII database, an enum has a label in Latin-1 that no row uses. Each request for its table makes the engine
// write that label into its own catalog event, which Postgres then cannot stream, so the engine replaces its slot. One
// client that keeps asking keeps every client of every table from being served: an epoch begins each second. The table
// should be refused. That breaks promises 3 and 4.
import fs from 'node:fs';
import { Client, Postgres, rng, sleep } from '../lib.mjs';
import { BEAT, broken, engine, follow, refetches, verdict } from './common.mjs';

const postgres = new Postgres(),
  admin = await postgres.connect();
await admin.query(`CREATE DATABASE app ENCODING 'SQL_ASCII' TEMPLATE template0`);
const db = await postgres.connect('app');
await db.query(`${BEAT} CREATE TYPE plain AS ENUM ('tea', 'cafe'); CREATE TYPE latin AS ENUM ('tea', E'caf\\351');
  CREATE TABLE good (id int PRIMARY KEY, drink plain); CREATE TABLE bad (id int PRIMARY KEY, drink latin)`);
const node = await engine(postgres.url('app')),
  client = await follow(node, { table: 'beat' });

await follow(node, { table: 'good' });
await sleep(2000);
if (refetches(client).length) broken('the control, with ASCII labels, refetched');
const asking = new Client({ table: 'bad' }, [node], { random: rng(1) });
await sleep(20000);
const epochs = fs.readFileSync(node.log, 'utf8').split('began a new epoch').length - 2;
verdict(
  (epochs > 0 || refetches(client).length) &&
    `${epochs} new epochs began in 20 s. Another table's client got the statuses ${JSON.stringify(client.statuses)}, and should not have been disturbed`,
);
