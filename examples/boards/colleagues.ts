// What makes the demo lively. An app of your own needs none of this.

import { setTimeout as sleep } from "node:timers/promises"
import { createClient } from "@sharedview/client"
import type { Pool } from "pg"

/** The engine reads a team's tasks from Postgres when somebody first needs them. After this, no visitor waits for that. */
export async function warmUp(url: string, token: string) {
  const client = createClient({ url, token })
  await client.query("tasks", { select: { n: "count(*)" } }).ready.finally(() => client.close())
}

/** Everyone else in the company: plain SQL, which knows nothing of who is watching. */
export async function actAsColleagues(pool: Pool) {
  const now = "floor(extract(epoch FROM now()) * 1000)"
  const recent = `(SELECT (1000000 - 100 * floor(random() * 60)::int)::text)`
  const changes = [
    `INSERT INTO tasks SELECT left(md5(random()::text), 10), id, any_title(), 'backlog', NULL, ${now} FROM teams ORDER BY random() LIMIT 1`,
    `UPDATE tasks SET status = any_of('todo', 'doing', 'done')::status, rank = ${now} WHERE id = ${recent}`,
    `UPDATE tasks SET assignee_id = any_of('ada', 'ben', 'cleo', 'dev') WHERE id = ${recent}`,
    `INSERT INTO comments VALUES (gen_random_uuid(), ${recent}, any_of('cleo', 'dev'), any_of('On it.', 'Any news?', 'Looks good.'))`,
  ]
  for (; ; await sleep(700)) await pool.query(changes[Math.floor(Math.random() * changes.length)] as string)
}
