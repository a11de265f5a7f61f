// Times each kind of query of a freight firm's application, through the TypeScript client. The README says how to run it.
import { spawn } from 'node:child_process';
import crypto from 'node:crypto';
import fs from 'node:fs';
import { JWT_SECRET, Guarded, token } from '../../../../tests/known-issues/common.mjs';
import { Postgres, env, sleep, until } from '../../../../tests/known-issues/lib.mjs';
import { WebSocket, createClient } from '../../../../tests/known-issues/related/support.mjs';

const read = (name) => fs.readFileSync(new URL(name, import.meta.url), 'utf8');
const SHAPES = read('shapes.toml');
const firm = (kind, size, users) => (_, place) => ({ kind, size, users, id: place + (kind === 'small' ? 2 : 1) });
const FIRMS = [[0].map(firm('large', Number(env.SIZE ?? 200000), 20)), Array.from({ length: 20 }, firm('small', 400, 5))].flat();

const newest = { orderBy: 'booked_at DESC, id', limit: 40 };
const edited = { orderBy: 'edited_at DESC, id', limit: 30 };
const unpaid = { where: 'NOT is_paid', orderBy: 'due, id', limit: 30 };
const COUNT = { n: 'count(*)' };
const FIRST_SCREEN = [
  ['shipments', { where: "stage = 'booked'", ...newest, include: { customer: true, scans: { orderBy: 'id DESC', limit: 2 } } }],
  ['shipments', { groupBy: ['stage'], select: COUNT }],
  ['documents', edited],
  ['alerts', { orderBy: 'id DESC', limit: 5 }],
];
// Each takes the user, of whom `some` is a number that depends only on the user and is below its argument.
const FURTHER = {
  'one shipment': ({ base, some }) => ['shipments', { where: 'id = $1', values: [uuid(base + some(30))], include: { scans: true } }],
  'its scans': ({ base, some }) => ['scans', { where: 'shipment_id = $1', values: [uuid(base + some(90))], orderBy: 'id', limit: 20 }],
  'rare stage': () => ['shipments', { where: "stage = 'lost'", ...newest }],
  'one customer': ({ base, some, size }) => ['shipments', { where: 'customer_id = $1', values: [base + some(size / 10)], ...newest }],
  'one day': ({ some }) => ['shipments', { where: 'booked_at < $1', values: [`2025-12-${10 + some(20)}`], ...newest }],
  'heavy loads': ({ some }) => ['shipments', { where: 'weight > $1', values: [`999.${some(90)}`], ...newest }],
  'by destination': () => ['shipments', { orderBy: 'destination COLLATE sharedview.unicode, id', limit: 40 }],
  'search of two columns': ({ some }) => ['shipments', { where: 'origin ILIKE $1 OR destination ILIKE $1', values: [`% ${10000 + some(80000)}%`], ...newest }],
  'one tag': ({ some }) => ['shipments', { where: 'tags @> ARRAY[$1]', values: [`t${some(2000)}`], ...newest }],
  'a field of jsonb': ({ some }) => ['shipments', { where: "details->>'dock' = $1", values: [`d${some(2000)}`], ...newest }],
  'weight by depot': () => ['shipments', { where: "stage <> 'delivered'", groupBy: ['depot_id'], select: { kilos: 'sum(weight)' } }],
  'documents by title': () => ['documents', { orderBy: 'title COLLATE sharedview.unicode, id', limit: 30 }],
  'search of documents': ({ some }) => ['documents', { where: 'title ILIKE $1', values: [`% ${10000 + some(80000)}%`], ...edited }],
  'count of documents': () => ['documents', { select: COUNT }],
  'unpaid invoices': () => ['invoices', { ...unpaid, include: { customer: true } }],
  'sum of invoices': () => ['invoices', { groupBy: ['is_paid'], select: { total: 'sum(amount)' } }],
  "a customer's invoices": ({ base, some, size }) => ['invoices', { where: 'customer_id = $1', values: [base + some(size / 10)] }],
  'search of customers': ({ some }) => ['customers', { where: 'name ILIKE $1', values: [`%${100 + some(900)}%`], orderBy: 'id', limit: 10 }],
};
const uuid = (number) => crypto.createHash('md5').update(String(number)).digest('hex').replace(/^(.{8})(.{4})(.{4})(.{4})/, '$1-$2-$3-$4-');

const rows = FIRMS.map(({ id, size, users }) => `(${id}, ${id * 1e6}, ${size}, ${users})`);
const postgres = new Postgres({ timezone: 'UTC', shared_buffers: '512MB', max_slot_wal_keep_size: '10GB' });
const db = await postgres.database('app', `CREATE TEMPORARY TABLE firms (id, base, size, users) AS VALUES ${rows}; ${read('schema.sql')}`);
const node = await new Guarded('engine', postgres.url('app'), SHAPES, ['--jwt-secret', JWT_SECRET]).ready();

// The kernel counts nanoseconds for each thread, and forgets one that has ended.
const threads = new Map();
function cpu() {
  for (const id of fs.readdirSync(`/proc/${node.child.pid}/task`)) {
    try {
      threads.set(id, Number(fs.readFileSync(`/proc/${node.child.pid}/task/${id}/schedstat`, 'utf8').split(' ')[0]) / 1000);
    } catch {}
  }
  return [...threads.values()].reduce((sum, one) => sum + one, 0);
}
async function cpuWhenIdle() {
  for (let before = cpu(); ; before = cpu()) {
    await sleep(60);
    if (cpu() - before < 6000) return cpu();
  }
}
const reads = async () => Number(/^sharedview_source_reads_total (\d+)/m.exec((await node.get('/metrics')).text)?.[1] ?? 0);
async function measure(unit, kind, count, work) {
  const file = `${env.PROFILES}/${unit}-${kind}.perf`.replace(/[ ']/g, '-');
  const perf = env.PROFILES && spawn('perf', ['record', '-F', '1999', '-g', '-p', node.child.pid, '-o', file], { stdio: 'ignore' });
  await sleep(perf ? 400 : 0);
  const [earlier, before] = [await reads(), await cpuWhenIdle()];
  const began = performance.now();
  await work();
  const wait = (performance.now() - began) / count;
  const each = ((await cpuWhenIdle()) - before) / count;
  const read = (((await reads()) - earlier) / count).toFixed(2);
  console.log(`${unit.padStart(24)} ${kind} ${each.toFixed(0).padStart(9)} µs of CPU ${wait.toFixed(1).padStart(8)} ms ${read} reads`);
  if (perf) perf.kill('SIGINT');
}

const users = FIRMS.flatMap(({ id, kind, size, users }) =>
  Array.from({ length: users }, (_, place) => {
    const base = id * 1e6;
    return { firm: id, kind, size, base, id: base + place, open: [], some: (bound) => ((base + place) * 7919 + 13) % bound };
  }),
);
async function open(user, [shape, options]) {
  user.client ??= createClient({ url: node.url, token: token(user.id, 3600, { firm: user.firm }), WebSocket, raw: true });
  const query = user.client.query(shape, options);
  user.open.push({ shape, options, query });
  await query.ready;
}

// Compares the ids, or the totals, of each of a user's queries with Postgres's.
let wrong = 0;
async function check(user) {
  for (const { shape, options, query } of user.open) {
    const [, table, permission] = new RegExp(`shapes.${shape}]\\ntable = "(.*)"\\nwhere = "(.*)"`).exec(SHAPES);
    const allowed = permission.replaceAll('$1', shape === 'customers' ? user.firm : user.id).replaceAll('$2', user.firm);
    const own = options.where?.replaceAll('$1', `'${options.values?.[0]}'`) ?? 'true';
    const [[name, value]] = Object.entries(options.select ?? { id: 'id' });
    const rest = options.limit ? `ORDER BY ${options.orderBy.replace('sharedview.unicode', '"und-x-icu"')} LIMIT ${options.limit}` : '';
    const sql = `SELECT ${value} AS ${name} FROM ${table} WHERE ${allowed} AND (${own}) ${options.groupBy ? `GROUP BY ${options.groupBy}` : rest}`;
    const text = (rows) => String(rows.map((row) => row[name]).sort());
    const expected = text((await db.query(sql)).rows);
    if (!(await until(() => text(query.rows) === expected, 20000, 5))) console.log(`WRONG ${++wrong}: user ${user.id}: ${sql}`);
  }
}

for (const kind of env.KIND ? [env.KIND] : ['small', 'large']) {
  const all = users.filter((user) => user.kind === kind);
  const each = async (unit, some, queries) =>
    measure(unit, kind, some.length, async () => {
      for (const user of some) await Promise.all(queries(user).map((query) => open(user, query)));
    });
  await each("a firm's first screen", all.filter((user) => user.id === user.base), () => FIRST_SCREEN);
  await each('first screen', all.filter((user) => user.id !== user.base), () => FIRST_SCREEN);
  for (const [unit, query] of Object.entries(FURTHER)) await each(unit, all, (user) => [query(user)]);
  await check(all[1]);

  // A commit has reached a user once the alert that it adds has.
  const commit = async (sql) => {
    const { rows } = await db.query(`WITH change AS (${sql}) INSERT INTO alerts (user_id, body) SELECT unnest(ARRAY[${all.map((it) => it.id)}]), 'x' RETURNING *`);
    const has = ({ id, user_id }) => all.find((user) => user.id === Number(user_id)).open[3].query.rows.some((row) => String(row.id) === id);
    if (!(await until(() => rows.every(has), 300000, 2))) throw new Error(`it never arrived: ${sql}`);
  };
  const [ids, mine] = [all.map((it) => it.id), (column) => `${column} IN (${all.map((it) => it.id)})`];
  for (const [unit, sql] of [
    ['grant of a depot', `INSERT INTO access SELECT id, id / 1000000 * 1000000 + 5 FROM unnest(ARRAY[${ids}]) id`],
    ['its withdrawal', `DELETE FROM access WHERE depot_id % 1000000 = 5`],
    ['share of a document', `INSERT INTO shares SELECT id, id / 1000000 * 1000000 + 1 FROM unnest(ARRAY[${ids}]) id ON CONFLICT DO NOTHING`],
    ['loss of a role', `DELETE FROM roles WHERE ${mine('user_id')}`],
    ['grant of a role', `INSERT INTO roles SELECT unnest(ARRAY[${ids}]), 'finance'`],
  ]) {
    await measure(unit, kind, all.length, () => commit(sql));
    await check(all[2]);
  }
}
const { text } = await node.get('/metrics');
console.log(text.match(/^sharedview_narrowed_queries_total.*/gm)?.join('\n') ?? '');
process.exit(wrong ? 1 : 0);
