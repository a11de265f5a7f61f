// Printed by `sharedview types`. Print it again after a migration, or a change to the shapes.

import type * as sharedview from "@sharedview/client"

export type Value = sharedview.Value

declare module "@sharedview/client" {
  interface Shapes {
    "by mood": {
      row: {
        readonly id: number
        readonly mood: "calm" | "very cross" | null
      }
      key: "id"
      params: {
        mood: Value
      }
      count: bigint
      sum: {
        id: bigint
      }
      avg: {
        id: `${number}`
      }
    }
    issues: {
      row: {
        readonly id: number
        readonly team: bigint
        readonly title: string
        readonly mood: "calm" | "very cross" | null
        readonly due: Date | null
        readonly points: number | null
        readonly cost: `${number}` | null
        readonly "is done": boolean | null
        readonly grid: readonly (readonly (number | null)[])[] | null
        readonly boxes: readonly (string | null)[] | null
        readonly details: unknown
      }
      key: "id"
      relations: {
        members: { shape: "members"; one: false }
      }
      count: bigint
      sum: {
        id: bigint
        team: `${number}`
        points: bigint
        cost: `${number}`
      }
      avg: {
        id: `${number}`
        team: `${number}`
        points: `${number}`
        cost: `${number}`
      }
    }
    members: {
      row: {
        readonly person: string
        readonly team: bigint
      }
      key: "person" | "team"
      relations: {
        issue: { shape: "issues"; one: true }
      }
      count: bigint
      sum: {
        team: `${number}`
      }
      avg: {
        team: `${number}`
      }
    }
  }
}
