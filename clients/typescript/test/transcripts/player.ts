// What the two tests of the transcripts share. docs/protocol.md describes the lines.

import { readdirSync, readFileSync } from "node:fs"
import type { Client, NamedQuery, Query } from "../../src/index.js"
import type { ClientFrame, NodeFrame, PageFrame } from "../../src/protocol.js"

export interface Line {
  note?: string
  sql?: string
  cut?: true
  open?: string
  options?: NamedQuery
  grow?: string
  limit?: number
  close?: string
  get?: string
  response?: { status: number; headers: Record<string, string>; body: unknown }
  connect?: true
  client?: ClientFrame
  node?: NodeFrame | PageFrame
  shows?: Record<string, unknown>
}

/** It stands for a token of the user `ada`. */
export const TOKEN = "TOKEN"

/** Reads a client's frame, with a word in place of its random name. */
export const frameIn = (text: string): ClientFrame =>
  JSON.parse(text, (key, value) => (key === "client" ? "NAME" : value))

export const fileOf = (name: string): URL => new URL(name, import.meta.url)

export const transcripts: [string, Line[]][] = readdirSync(fileOf("."))
  .filter((name) => name.endsWith(".jsonl"))
  .sort()
  .map((name) => [name, Array.from(readFileSync(fileOf(name), "utf8").trim().split("\n"), (line) => JSON.parse(line))])

/** Does the app's part. */
export class App {
  readonly #queries = new Map<string, Query>()

  constructor(readonly client: Client) {}

  act({ open, options, grow, limit, close }: Line) {
    if (open) this.#queries.set(open, this.client.query(open, { ...options, raw: true }))
    if (grow) void this.#queries.get(grow)!.grow(limit!)
    if (close) this.#queries.get(close)!.close()
    this.#queries.delete(close!)
  }

  get shown(): Record<string, unknown> {
    const look = ({ status, rows }: Query) => (status === "live" || status === "behind" ? rows : status)
    return Object.fromEntries(Array.from(this.#queries, ([name, query]) => [name, look(query)]))
  }
}
