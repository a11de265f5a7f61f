// The app's own backend. It signs users in and writes to Postgres, and takes no part in syncing.

import { createServer, type IncomingMessage } from "node:http"
import { json } from "node:stream/consumers"
import { applyWrite, type Handler, Refusal, type SentWrite } from "@sharedview/client/server"
import { build } from "esbuild"
import { jwtVerify, SignJWT } from "jose"
import pg from "pg"
import { actAsColleagues, warmUp } from "./colleagues"

const { DATABASE_URL, SYNC_URL, JWT_SECRET, PORT } = process.env
const pool = new pg.Pool({ connectionString: DATABASE_URL }).on("error", (error) => console.error(error.message))
const key = new TextEncoder().encode(JWT_SECRET)

/** A write that runs one statement. $1 is the user, and the named fields of its arguments follow. */
function statement(fields: string[], sql: string): Handler {
  return async (database, args, user) => {
    const { rowCount } = await database.query(sql, [user, ...fields.map((field) => args[field])])
    if (rowCount === 0) throw new Refusal("You are not in that task's team.")
  }
}

const MY_TEAMS = "SELECT team_id FROM members WHERE user_id = $1"
const MY_TASK = `id = $2 AND team_id IN (${MY_TEAMS})`
const onMyTask = (sql: string) => `WITH task AS (SELECT id FROM tasks WHERE ${MY_TASK}), done AS (${sql}) TABLE task`
const handlers: Record<string, Handler> = {
  add: statement(["id", "team_id", "title", "rank"], `INSERT INTO tasks SELECT $2, $3, $4, 'todo', NULL, $5 WHERE $3 IN (${MY_TEAMS})`),
  move: statement(["id", "status", "rank"], `UPDATE tasks SET status = $3, rank = $4 WHERE ${MY_TASK}`),
  rerank: statement(["id", "rank"], `UPDATE tasks SET rank = $3 WHERE ${MY_TASK}`),
  rename: statement(["id", "title"], `UPDATE tasks SET title = $3 WHERE ${MY_TASK}`),
  assign: statement(["id", "assignee_id"], `UPDATE tasks SET assignee_id = $3 WHERE ${MY_TASK}`),
  label: statement(["task_id", "name"], onMyTask("INSERT INTO labels SELECT id, $3 FROM task ON CONFLICT DO NOTHING")),
  unlabel: statement(["task_id", "name"], onMyTask("DELETE FROM labels USING task WHERE task_id = id AND name = $3")),
  comment: statement(["task_id", "id", "body"], onMyTask("INSERT INTO comments SELECT $3, id, $1, $4 FROM task")),
  join: (database, team, user) => database.query("INSERT INTO members VALUES ($1, $2) ON CONFLICT DO NOTHING", [user, team]),
  leave: (database, team, user) => database.query("DELETE FROM members WHERE (user_id, team_id) = ($1, $2)", [user, team]),
}

// Anyone may be anyone here. A real app would check a password.
const signIn = (user: string) => new SignJWT().setProtectedHeader({ alg: "HS256" }).setSubject(user).setExpirationTime("7d").sign(key)

const { outputFiles } = await build({
  entryPoints: ["web/index.html", "web/style.css", "web/App.tsx", "web/worker.js"],
  loader: { ".html": "copy" },
  alias: { react: "react" }, // The client's source is outside this folder, and must not find another copy.
  outdir: "/",
  format: "esm",
  bundle: true,
  minify: true,
  write: false,
})

async function answer(request: IncomingMessage): Promise<[status: number, body?: string, type?: string]> {
  const { pathname, searchParams } = new URL(request.url ?? "", "http://localhost")
  const file = outputFiles.find(({ path }) => path === (pathname === "/" ? "/index.html" : pathname))
  if (file) return [200, file.text, file.path.split(".")[1]?.replace("js", "javascript")]
  if (pathname === "/sign-in") return [200, JSON.stringify({ url: SYNC_URL, token: await signIn(searchParams.get("user") ?? "") })]
  if (pathname !== "/write") return [404]
  const token = request.headers.authorization?.replace("Bearer ", "") ?? ""
  const user = await jwtVerify(token, key).then(({ payload }) => payload.sub, () => undefined)
  if (!user) return [401]
  await applyWrite(pool, user, (await json(request)) as SentWrite, handlers)
  return [204]
}

await warmUp(`${SYNC_URL}`, await signIn("cleo"))
createServer(async (request, response) => {
  const [status, body, type = "plain"] = await answer(request).catch((error) => [500, error.message])
  response.writeHead(status, { "content-type": `text/${type}; charset=utf-8` }).end(body)
}).listen(Number(PORT), "127.0.0.1")
await actAsColleagues(pool)
