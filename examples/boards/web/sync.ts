import { createClient, type RowOf } from "@sharedview/client"
import { createCache } from "@sharedview/client/cache"
import { indexedDbStore } from "@sharedview/client/indexeddb"
import { createWrites, type PendingWrite } from "@sharedview/client/writes"
import { followSwitch } from "./network"
import { signIn } from "./sign-in"

export type Task = RowOf<"tasks">

export const me = new URLSearchParams(location.search).get("user") ?? "ada"
export const { url, token } = await signIn(me)
export const client = createClient({ url, token, store: indexedDbStore() })
export const cache = createCache(client)
followSwitch(client)

/** Each guess says what server.ts will do. Every list, count and detail shows that at once, also while offline. */
export const writes = createWrites(client, {
  url: "/write",
  organizationClaims: [],
  guesses: {
    add: (tables, task: Omit<Task, "status" | "assignee_id">) => tables.insert("tasks", { ...task, status: "todo", assignee_id: null }),
    move: (tables, task: Pick<Task, "id" | "status" | "rank">) => tables.update("tasks", task),
    rerank: (tables, task: Pick<Task, "id" | "rank">) => tables.update("tasks", task),
    rename: (tables, task: Pick<Task, "id" | "title">) => tables.update("tasks", task),
    assign: (tables, task: Pick<Task, "id" | "assignee_id">) => tables.update("tasks", task),
    label: (tables, label: RowOf<"labels">) => tables.insert("labels", label),
    unlabel: (tables, label: RowOf<"labels">) => tables.delete("labels", label),
    comment: (tables, comment: Omit<RowOf<"comments">, "author_id">) => tables.insert("comments", { ...comment, author_id: me }),
    // These guess nothing, so a team's button, its cards and the counts all change together.
    join(_, _team: string) {},
    leave(_, _team: string) {},
  },
})

/** Names a write for the user, as when it has been undone. */
export function describe({ name, args }: PendingWrite): string {
  const { id, task_id = id, title, status, name: label, body } = args as Record<string, string>
  const edits: Record<string, string> = {
    add: `adding “${title}”`,
    move: `moving task ${id} to ${status}`,
    rerank: `reordering task ${id}`,
    rename: `renaming task ${id} to “${title}”`,
    assign: `assigning task ${id}`,
    label: `marking task ${task_id} as ${label}`,
    unlabel: `taking ${label} off task ${task_id}`,
    comment: `your comment “${body}” on task ${task_id}`,
    join: `joining ${args}`,
    leave: `leaving ${args}`,
  }
  return edits[name] ?? name
}
