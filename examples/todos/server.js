import { createServer } from "node:http"
import express from "express"
import { SignJWT, jwtVerify } from "jose"
import pg from "pg"
import * as vite from "vite"

const key = new TextEncoder().encode(process.env.SHAREDVIEW_JWT_SECRET)
const pool = new pg.Pool({ connectionString: process.env.DATABASE_URL })
const app = express().use(express.json())

// Anyone may be anyone here. A real application checks a password first.
app.post("/api/sign-in", async (request, response) => {
  const token = new SignJWT().setProtectedHeader({ alg: "HS256" }).setSubject(request.body.user)
  response.json({ user: request.body.user, token: await token.setExpirationTime("1d").sign(key) })
})

/** Adds a route that runs one statement. $1 is the user, and the named fields of the request follow. */
function write(name, fields, sql) {
  app.post(`/api/${name}`, async (request, response) => {
    const token = request.headers.authorization?.replace("Bearer ", "")
    const user = await jwtVerify(token, key).then(({ payload }) => payload.sub, () => null)
    if (!user) return response.sendStatus(401)
    const values = [user, ...fields.map((field) => request.body[field])]
    const { rowCount } = await pool.query(sql, values)
    response.status(rowCount === 0 ? 403 : 200).json({})
  })
}

const MY_LISTS = "SELECT list_id FROM members WHERE user_id = $1"
write("add-list", ["id", "name"], "WITH list AS (INSERT INTO lists VALUES ($2, $3)) INSERT INTO members VALUES ($1, $2)")
write("share-list", ["id", "user"], `INSERT INTO members SELECT $3, $2 WHERE $2 IN (${MY_LISTS}) ON CONFLICT (user_id, list_id) DO UPDATE SET user_id = $3`)
write("leave-list", ["id"], "DELETE FROM members WHERE user_id = $1 AND list_id = $2")
write("add-todo", ["id", "list_id", "title"], `INSERT INTO todos SELECT $2, $3, $4 WHERE $3 IN (${MY_LISTS})`)
write("tick-todo", ["id", "done"], `UPDATE todos SET done = $3 WHERE id = $2 AND list_id IN (${MY_LISTS})`)
write("delete-todo", ["id"], `DELETE FROM todos WHERE id = $2 AND list_id IN (${MY_LISTS})`)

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
