// The app's own backend. It signs users in and writes to Postgres, and takes no part in syncing.

import { readFile, readdir } from "node:fs/promises"
import { createServer } from "node:http"
import { setTimeout as sleep } from "node:timers/promises"
import { SignJWT, jwtVerify } from "jose"
import pg from "pg"

const { DATABASE_URL, SYNC_URL, STATUS_URL, JWT_SECRET, PORT } = process.env
const database = new pg.Pool({ connectionString: DATABASE_URL })
const key = new TextEncoder().encode(JWT_SECRET)

const TYPES = { html: "text/html", css: "text/css", js: "text/javascript" }
const FILES = new Map([["/", "public/index.html"]])
for (const [path, folder] of [["/", "public/"], ["/client/", "../../clients/typescript/dist/"]]) {
  for (const name of await readdir(new URL(folder, import.meta.url), { recursive: true })) FILES.set(path + name, folder + name)
}

const MY_PROJECTS = "SELECT id FROM projects JOIN members USING (team_id) WHERE user_id = $1"
const WRITES = {
  "/join": "INSERT INTO members VALUES ($1, $2) ON CONFLICT DO NOTHING",
  "/leave": "DELETE FROM members WHERE user_id = $1 AND team_id = $2",
  "/advance": `UPDATE cards SET stage = (stage + 1) % 3 WHERE id = $2 AND project_id IN (${MY_PROJECTS})`,
  "/vote": `UPDATE tasks SET votes = votes + 1 WHERE id = $2 AND project_id IN (${MY_PROJECTS})`,
}

// Anyone may be anyone here. A real app would check a password.
async function signIn(user) {
  const token = new SignJWT().setProtectedHeader({ alg: "HS256" }).setSubject(user).setExpirationTime("7d")
  const { rows } = await database.query("SELECT id, team_id FROM projects")
  const teamOf = Object.fromEntries(rows.map((project) => [project.id, project.team_id]))
  return { token: await token.sign(key), syncUrl: SYNC_URL, statusUrl: STATUS_URL, teamOf }
}

async function answer(request) {
  const { pathname, searchParams } = new URL(request.url, "http://localhost")
  const file = FILES.get(pathname)
  if (file) return [200, TYPES[file.split(".").at(-1)] ?? TYPES.js, await readFile(new URL(file, import.meta.url))]
  if (pathname === "/sign-in") return [200, "application/json", JSON.stringify(await signIn(searchParams.get("user")))]
  if (!(pathname in WRITES) || request.method !== "POST") return [404, "text/plain", "Not found"]
  const { payload } = await jwtVerify(request.headers.authorization?.replace("Bearer ", ""), key)
  await database.query(WRITES[pathname], [payload.sub, searchParams.get("id")])
  return [200, "text/plain", ""]
}

// Everyone else in the company: plain SQL, which knows nothing of who is watching.
async function colleagues() {
  const anyCard = "SELECT id FROM cards ORDER BY random() LIMIT 1"
  for (;;) {
    await sleep(450)
    await database.query(
      Math.random() < 0.35
        ? "INSERT INTO tasks (project_id) SELECT id FROM projects ORDER BY random() LIMIT 1"
        : "UPDATE tasks SET votes = votes + 1 WHERE id = (SELECT max(id) - floor(random() * 20)::int FROM tasks)",
    )
    if (Math.random() < 0.65) {
      await database.query(`UPDATE cards SET votes = votes + 1 WHERE id = (${anyCard})`)
      continue
    }
    // One card of a team moves on from each stage, in one transaction, so the board keeps its size.
    await database.query(
      `WITH chosen AS (
         SELECT DISTINCT ON (stage) cards.* FROM cards JOIN projects ON projects.id = project_id
         WHERE team_id = (SELECT id FROM teams ORDER BY random() LIMIT 1) ORDER BY stage, cards.id
       ), moved AS (UPDATE cards SET stage = stage + 1 WHERE id IN (SELECT id FROM chosen WHERE stage < 2)
       ), archived AS (DELETE FROM cards WHERE id IN (SELECT id FROM chosen WHERE stage = 2) RETURNING project_id)
       INSERT INTO cards (project_id, title) SELECT project_id, any_title() FROM archived`,
    )
    await sleep(600)
  }
}

// The engine reads a project's tasks from Postgres when somebody first needs them, which here takes a second or so.
// The manager is in every team, so after this no visitor has to wait for that.
async function warmUp() {
  const headers = { Authorization: `Bearer ${(await signIn("Manager")).token}` }
  for (const shape of ["older_tasks", "newer_tasks"]) {
    await fetch(`${SYNC_URL}/v1/shapes/${shape}?from=500000&offset=-1`, { headers })
  }
}

await warmUp()
createServer(async (request, response) => {
  const [status, type, body] = await answer(request).catch((error) => [400, "text/plain", error.message])
  response.writeHead(status, { "content-type": `${type}; charset=utf-8` }).end(body)
}).listen(PORT, "127.0.0.1")
await colleagues()
