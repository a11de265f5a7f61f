// Printed by `sharedview types`. Print it again after a migration, or a change to the shapes.

import type * as sharedview from "@sharedview/client"

export type Value = sharedview.Value

declare module "@sharedview/client" {
  interface Shapes {
    comments: {
      row: {
        readonly id: string
        readonly task_id: string
        readonly author_id: string
        readonly body: string
        readonly at: string
      }
      key: "id"
      relations: {
        author: { shape: "users"; one: true }
      }
    }
    labels: {
      row: {
        readonly task_id: string
        readonly name: string
      }
      key: "task_id" | "name"
    }
    members: {
      row: {
        readonly user_id: string
        readonly team_id: string
      }
      key: "user_id" | "team_id"
    }
    tasks: {
      row: {
        readonly id: string
        readonly team_id: string
        readonly title: string
        readonly status: "backlog" | "todo" | "doing" | "done"
        readonly assignee_id: string | null
        readonly rank: number
      }
      key: "id"
      relations: {
        assignee: { shape: "users"; one: true }
        comments: { shape: "comments"; one: false }
        labels: { shape: "labels"; one: false }
      }
    }
    teams: {
      row: {
        readonly id: string
      }
      key: "id"
    }
    users: {
      row: {
        readonly id: string
        readonly name: string
        readonly color: string
      }
      key: "id"
    }
    writers: {
      row: {
        readonly user_id: string
        readonly writer: string
        readonly number: number
        readonly refusals: unknown
        readonly written_at: string
      }
      key: "user_id" | "writer"
    }
  }
}
