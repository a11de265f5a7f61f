// Checks that each named shape in README.md gives every user the rows that its policy does.
//
//   node check.mjs SHAREDVIEW_BINARY DATABASE_URL [PORT]
//
// The URL is a superuser's, on an empty database that you can throw away. It needs psql on the path.
import assert from 'node:assert/strict'
import { execFileSync, spawn } from 'node:child_process'
import { createHmac, randomBytes, randomInt, randomUUID } from 'node:crypto'
import { once } from 'node:events'
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from 'node:fs'
import { tmpdir } from 'node:os'
import { setTimeout as sleep } from 'node:timers/promises'
import { isDeepStrictEqual } from 'node:util'

const ROUNDS = 20
const [binary, adminUrl, port = '3000'] = process.argv.slice(2)
const read = (path) => readFileSync(new URL(path, import.meta.url), 'utf8')
const page = read('README.md')
const blocks = (language) => [...page.matchAll(new RegExp(`\`\`\`${language}\n([^]*?)\`\`\``, 'g'))].map((block) => block[1]).join('\n')
const sql = (input) => execFileSync('psql', ['-XqAt', '-v', 'ON_ERROR_STOP=1', adminUrl], { input, encoding: 'utf8' })
const tables = [...blocks('toml').matchAll(/\[shapes\.(\w+)\]/g)].map((heading) => heading[1])

// The mistake that the page warns of. The engine would refuse it, if it did not say that it is public.
const LEAKY = `[shapes.leaky]
table = "comments"
where = "EXISTS (SELECT 1 FROM documents d WHERE d.id = comments.document_id)"
public = true`

// The last user's token has no optional claims.
const users = [
  { app_metadata: { org_id: 1 }, regions: ['north'], user_role: 'admin' },
  { app_metadata: { org_id: '2' }, regions: ['north', 'south'], user_role: 'member' },
  { app_metadata: { org_id: 3 }, regions: [] },
  {},
].map((claims) => ({ ...claims, sub: randomUUID(), aud: 'authenticated', exp: Math.floor(Date.now() / 1000) + 3600 }))

const pick = (items) => items[randomInt(items.length)]
const someUser = () => `'${pick(users).sub}'`
const orNull = (value) => (randomInt(6) ? value : 'NULL')

/** One transaction that replaces some rows of every table, and changes a membership and a role. */
function randomWrites() {
  const columns = {
    notes: () => [orNull(someUser())],
    invoices: () => [orNull(randomInt(4))],
    reports: () => [orNull(pick(["'north'", "'south'", "'west'"]))],
    projects: () => [orNull(randomInt(4))],
    documents: () => [orNull(someUser()), orNull(randomInt(4)), pick(['NULL', 'NULL', "'2024-01-01'"])],
    comments: () => [orNull(randomInt(20))],
    tickets: () => [orNull(someUser())],
    audit_log: () => [`'action ${randomInt(100)}'`],
    profiles: () => [`'name ${randomInt(100)}'`, "'private'"],
  }
  const statements = Object.entries(columns).flatMap(([table, values]) =>
    Array.from({ length: 5 }, () => randomInt(20)).map(
      (id) => `DELETE FROM ${table} WHERE id = ${id}; INSERT INTO ${table} VALUES (${id}, ${values()});`,
    ),
  )
  const user = someUser()
  return `BEGIN; ${statements.join('\n')}
    DELETE FROM team_members WHERE team_id = ${randomInt(8)};
    INSERT INTO team_members VALUES (${someUser()}, ${randomInt(4)}), (${someUser()}, ${randomInt(4)}) ON CONFLICT DO NOTHING;
    DELETE FROM users WHERE id = ${user}; INSERT INTO users VALUES (${user}, ${orNull(pick(["'admin'", "'member'"]))}); COMMIT;`
}

/** What each table's policies let the user select, with every value as text. */
function rowsByPolicy(claims) {
  const select = (table) => `SELECT coalesce(json_agg(r ORDER BY id)::jsonb, '[]') FROM (SELECT ${table === 'profiles' ? 'id, name' : '*'} FROM ${table}) r;`
  const lines = sql(`SET ROLE authenticated; SET request.jwt.claims = '${JSON.stringify(claims)}'; ${tables.map(select).join('\n')}`).split('\n')
  const asText = (_, value) => (typeof value === 'number' ? String(value) : value)
  return Object.fromEntries(tables.map((table, index) => [table, JSON.parse(lines[index], asText)]))
}

const jwtSecret = randomBytes(32).toString('hex')

/** Returns a function that brings the user's copy of the shape up to date, and returns its rows. */
function follow(name, claims) {
  const unsigned = [{ alg: 'HS256' }, claims].map((part) => Buffer.from(JSON.stringify(part)).toString('base64url')).join('.')
  const headers = { authorization: `Bearer ${unsigned}.${createHmac('sha256', jwtSecret).update(unsigned).digest('base64url')}` }
  const rows = new Map()
  let place = { offset: '-1' }
  return async () => {
    for (;;) {
      const response = await fetch(`http://127.0.0.1:${port}/v1/shapes/${name}?${new URLSearchParams(place)}`, { headers })
      const body = await response.json()
      if (response.status === 403) return []
      assert.equal(response.status, 200, JSON.stringify(body))
      place = { handle: response.headers.get('electric-handle'), offset: response.headers.get('electric-offset') }
      for (const { key, value, headers } of body) {
        if (headers.operation === 'delete') rows.delete(key)
        else if (headers.operation) rows.set(key, { ...rows.get(key), ...value })
      }
      if (body.at(-1)?.headers.control === 'up-to-date') return [...rows.values()].sort((a, b) => a.id - b.id)
    }
  }
}

/** Tries again for up to ten seconds, since the engine is a moment behind Postgres. */
async function eventually(attempt) {
  for (let tries = 0; tries < 100; tries++) {
    if (await attempt().catch(() => false)) return
    await sleep(100)
  }
  assert.fail('the engine did not get there in time')
}

// The engine's role owns nothing, and has only the rights that the doctor asks for.
const engineUrl = Object.assign(new URL(adminUrl), { username: `sync_${randomInt(1e9)}`, password: randomUUID() })
sql(`${read('schema.sql')} ${blocks('sql')} CREATE ROLE ${engineUrl.username} LOGIN PASSWORD '${engineUrl.password}';`)
const env = { ...process.env, SHAREDVIEW_DATABASE_URL: engineUrl.href, SHAREDVIEW_SECRET: randomUUID(), SHAREDVIEW_JWT_SECRET: jwtSecret }
sql(execFileSync('sh', ['-c', '"$0" doctor 2>/dev/null || true', binary], { env }))

const folder = mkdtempSync(`${tmpdir()}/policies-`)
writeFileSync(`${folder}/shapes.toml`, `${blocks('toml')}\n${LEAKY}`)
const flags = `--listen 127.0.0.1:${port} --data-dir ${folder}/data --shapes ${folder}/shapes.toml --named-shapes-only --jwt-audience authenticated --log warn`
const engine = spawn(binary, ['serve', ...flags.split(' ')], { env, stdio: 'inherit' })
try {
  await eventually(async () => (await fetch(`http://127.0.0.1:${port}/v1/health`)).ok)
  const clients = users.map((claims) => Object.fromEntries([...tables, 'leaky'].map((name) => [name, follow(name, claims)])))
  const compared = Object.fromEntries(tables.map((table) => [table, 0]))
  let leaks = 0
  for (let round = 0; round < ROUNDS; round++) {
    // The engine has applied the round once it shows this row, which commits last.
    sql(`${randomWrites()} INSERT INTO audit_log VALUES (${100 + round}, 'end of a round');`)
    await eventually(async () => (await clients[0].audit_log()).some((row) => row.id === String(100 + round)))
    for (const [index, claims] of users.entries()) {
      const expected = rowsByPolicy(claims)
      for (const table of tables) {
        assert.deepEqual(await clients[index][table](), expected[table], `${table}, for user ${index} in round ${round}`)
        compared[table] += expected[table].length
      }
      if (!isDeepStrictEqual(await clients[index].leaky(), expected.comments)) leaks++
    }
  }
  assert(Object.values(compared).every((count) => count > 0), 'some policy never admitted a row')
  assert(leaks > 0, 'the unchanged copy of the comments policy never gave wrong rows')
  console.log('Every shape matched its policy. Rows compared:', compared, `The unchanged copy was wrong ${leaks} times.`)
} finally {
  engine.kill()
  await once(engine, 'exit')
  rmSync(folder, { recursive: true })
  execFileSync(binary, ['uninstall', '--database-url', adminUrl])
}
