// It is only compiled. crates/sharedview/tests/protocol/types.rs checks that shapes.ts is what `sharedview types` prints.

import type { Checked, Client, OptionsOf, Row, RowOf, ShapeName } from "@sharedview/client"
import { useInfiniteQuery, useMutation, useQuery } from "../../src/react.js"
import { createWrites } from "../../src/writes.js"

declare const client: Client
type Same<A, B> = (<T>() => T extends A ? 1 : 2) extends <T>() => T extends B ? 1 : 2 ? true : false
declare function rowsOf<Actual>(query: { rows: readonly Actual[] }): {
  are<Expected>(proof: Same<Actual, Readonly<Expected>>): void
}

rowsOf(client.query("members")).are<{ person: string; team: bigint }>(true)
rowsOf(useQuery("members", { where: "team = $1", values: [1n] })).are<{ person: string; team: bigint }>(true)
rowsOf(useInfiniteQuery("issues", { orderBy: "id", limit: 5 })).are<RowOf<"issues">>(true)
rowsOf(client.query("by mood", { params: { mood: "calm" }, raw: true })).are<{ id: string; mood: string | null }>(true)
rowsOf(client.query<{ readonly own: 1 }>("any name")).are<{ own: 1 }>(true)
rowsOf(client.query({ table: "any" })).are<Row>(true)

type Decimal = `${number}`
const select = {
  n: "count(*)",
  small: "SUM(points)",
  large: "sum(team)",
  mean: "avg(points)",
  last: "max(due)",
  cost: "sum(cost)",
} as const
rowsOf(useQuery("issues", { groupBy: ["team"], select })).are<{
  team: bigint
  n: bigint
  small: bigint | null
  large: Decimal | null
  mean: Decimal | null
  cost: Decimal | null
  last: Date | null
}>(true)
rowsOf(client.query("issues", { select: { n: "count(*)" } })).are<{ n: bigint }>(true)

rowsOf(client.query("issues", { groupBy: ['"is done"', "points / 2 AS half"] })).are<{
  "is done": boolean | null
  half: unknown
}>(true)

const [member] = client.query("members", { include: { issue: { limit: 1, include: { members: true } } } }).rows
rowsOf({ rows: member!.issue!.members }).are<RowOf<"members">>(true)
// @ts-expect-error: there may be no such row.
member!.issue.id
// @ts-expect-error: it has no such relation.
client.query("members", { include: { isue: true } })
// @ts-expect-error: a right relation excuses no wrong one.
client.query("members", { include: { issue: true, isue: true } })
// @ts-expect-error: nor does it further in.
useQuery("members", { include: { issue: { include: { members: true, membres: { limit: 1 } } } } })
// @ts-expect-error: it has no relations.
useInfiniteQuery("by mood", { params: { mood: "calm" }, orderBy: "id", limit: 5, include: { members: true } })
// @ts-expect-error: it has no such parameter.
client.query("by mood", { params: { mood: "calm", mode: "calm" } })

declare const [anyOptions, isWanted]: [OptionsOf<"members">, boolean]
client.query("members", anyOptions)
client.query("members", { include: { issue: isWanted } })
client.query("members", { include: { issue: isWanted && { include: { members: true } } } })
client.query("members", isWanted ? { include: { issue: true } } : {})
export const wrapped = <Name extends ShapeName, const Options extends OptionsOf<Name>>(
  name: Name,
  options: Checked<Name, Options>,
) => client.query<Name, Options>(name, options)

// @ts-expect-error: no shape has that name.
client.query("isues")
// @ts-expect-error: it needs `params`.
useQuery("by mood")
// @ts-expect-error: it takes none.
useQuery("issues", { params: { mood: "calm" } })
// @ts-expect-error: it has no such column.
client.query("issues", { groupBy: ["teem"] })

const writes = createWrites(client, {
  organizationClaims: [],
  url: "/api/write",
  guesses: {
    rename: (tables, issue: { id: number; title: string }) => tables.update("issues", issue),
    // @ts-expect-error: a part of the key is missing.
    leave: (tables) => tables.delete("members", { team: 1n }),
  },
})
writes.run("rename", { id: 1, title: "" })
useMutation(writes, "leave").run()
// @ts-expect-error: it needs a title.
writes.run("rename", { id: 1 })
