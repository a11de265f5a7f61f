import { createServer } from "node:http"
import { applyWrite, Refusal } from "@sharedview/client/server"
import express from "express"
import { SignJWT, jwtVerify } from "jose"
import pg from "pg"
import * as vite from "vite"

const key = new TextEncoder().encode(process.env.SHAREDVIEW_JWT_SECRET)
const pool = new pg.Pool({ connectionString: process.env.DATABASE_URL }).on("error", (error) => console.error(error.message))
const app = express().use(express.json())

// Anyone may be anyone here. A real application checks a password first.
app.post("/api/sign-in", async (request, response) => {
  const token = new SignJWT().setProtectedHeader({ alg: "HS256" }).setSubject(request.body.user)
  response.json({ user: request.body.user, token: await token.setExpirationTime("1d").sign(key) })
})

/** A write that runs one statement. $1 is the user, and the named fields of its arguments follow. */
const statement = (fields, sql) => async (database, args, user) => {
  const { rowCount } = await database.query(sql, [user, ...fields.map((field) => args[field])])
  if (rowCount === 0) throw new Refusal("That is not on one of your lists.")
}

const MY_LISTS = "SELECT list_id FROM members WHERE user_id = $1"
const handlers = {
  addList: statement(["id", "name"], "WITH list AS (INSERT INTO lists VALUES ($2, $3)) INSERT INTO members VALUES ($1, $2)"),
  shareList: statement(["id", "user"], `INSERT INTO members SELECT $3, $2 WHERE $2 IN (${MY_LISTS}) ON CONFLICT (user_id, list_id) DO UPDATE SET user_id = $3`),
  leaveList: statement(["id"], "DELETE FROM members WHERE user_id = $1 AND list_id = $2"),
  addTodo: statement(["id", "list_id", "title"], `INSERT INTO todos SELECT $2, $3, $4 WHERE $3 IN (${MY_LISTS})`),
  tickTodo: statement(["id", "done"], `UPDATE todos SET done = $3 WHERE id = $2 AND list_id IN (${MY_LISTS})`),
  deleteTodo: statement(["id"], `DELETE FROM todos WHERE id = $2 AND list_id IN (${MY_LISTS})`),
}

app.post("/api/write", async (request, response) => {
  const token = request.headers.authorization?.replace("Bearer ", "")
  const user = await jwtVerify(token, key).then(({ payload }) => payload.sub, () => null)
  if (!user) return response.sendStatus(401)
  await applyWrite(pool, user, request.body, handlers)
  response.sendStatus(204)
})

// Vite serves the folder `web`, and compiles its JSX.
const server = createServer(app)
const web = await vite.createServer({
  root: "web",
  esbuild: { jsx: "automatic" },
  optimizeDeps: { include: ["react/jsx-dev-runtime"] },
  server: { middlewareMode: true, hmr: { server } },
})
app.use(web.middlewares)
server.listen(process.env.PORT, "127.0.0.1", () => console.log(`Open http://127.0.0.1:${process.env.PORT}`))
