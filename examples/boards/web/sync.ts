import { createClient, type RowOf } from "@sharedview/client"
import { indexedDbStore } from "@sharedview/client/indexeddb"
import { createWrites } from "@sharedview/client/writes"
import { unpluggable } from "./network"
import { signIn } from "./sign-in"

export type Task = RowOf<"tasks">

export const me = new URLSearchParams(location.search).get("user") ?? "ada"
export const { url, token } = await signIn(me)
export const client = createClient({ url, token, store: indexedDbStore(), ...unpluggable })

/** Each guess says what server.ts will do. Every list, count and detail shows that at once, also while offline. */
export const writes = createWrites(client, {
  url: "/write",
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
