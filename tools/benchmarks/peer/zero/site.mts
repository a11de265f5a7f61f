// Starts Zero on $DATABASE_URL, serves page.mts on $PORT, and prints its address. Zero takes the next two ports.

import { spawn } from 'node:child_process'
import { mkdtempSync } from 'node:fs'
import { createServer } from 'node:http'
import { json } from 'node:stream/consumers'
import { setTimeout as sleep } from 'node:timers/promises'
import { handleQueryRequest } from '@rocicorp/zero/server'
import { schema, tasksUpTo } from './page.mts'

const port = Number(process.env.PORT)
const env = {
  NODE_ENV: 'production',
  DO_NOT_TRACK: '1',
  ZERO_ENABLE_TELEMETRY: 'false',
  ZERO_ADMIN_PASSWORD: 'peer',
  ZERO_LOG_LEVEL: 'error',
  ZERO_ENABLE_CRUD_MUTATIONS: 'false',
  ZERO_NUM_SYNC_WORKERS: '4',
  ZERO_UPSTREAM_DB: process.env.DATABASE_URL,
  ZERO_REPLICA_FILE: `${mkdtempSync(`${process.cwd()}/replica-`)}/replica.db`,
  ZERO_QUERY_URL: `http://127.0.0.1:${port}/query`,
  ZERO_PORT: `${port + 1}`,
  ZERO_CHANGE_STREAMER_PORT: `${port + 2}`,
}
const cache = spawn(process.execPath, ['--import=./confine.mjs', 'node_modules/.bin/zero-cache'], {
  cwd: import.meta.dirname,
  env,
  stdio: ['ignore', 2, 2],
})
process.on('SIGTERM', () => cache.kill('SIGKILL') && process.exit())

// The test bundles the page, and writes it here.
const script = Buffer.concat(await process.stdin.toArray())
createServer(async (request, response) => {
  const { pathname, searchParams: query } = new URL(request.url ?? '', 'http://localhost')
  if (pathname === '/page.js') return response.setHeader('content-type', 'text/javascript').end(script)
  if (pathname !== '/query') return response.setHeader('content-type', 'text/html').end('<body><script type="module" src="/page.js"></script>')
  const handler = (_: string, part: unknown) => tasksUpTo(part as number)
  const answer = await handleQueryRequest({ handler, schema, query, body: await json(request), userID: null })
  response.setHeader('content-type', 'application/json').end(JSON.stringify(answer))
}).listen(port, '127.0.0.1')
while (!(await fetch(`http://127.0.0.1:${port + 1}`).catch(() => {}))?.ok) await sleep(200)
console.log(`http://127.0.0.1:${port}`)
