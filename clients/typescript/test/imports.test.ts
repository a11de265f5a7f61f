import assert from "node:assert/strict"
import { readFileSync } from "node:fs"
import { test } from "node:test"

const importsOf = (file: string) =>
  Array.from(
    readFileSync(new URL(file), "utf8").matchAll(/from "(\.[^"]*)\.js"/g),
    ([, path]) => new URL(`${path}.ts`, file).href,
  )

test("the client's core, its stores and its hooks import nothing in a circle, not even a type", () => {
  const done = new Set<string>()
  function visit(file: string, path: string[]) {
    assert(!path.includes(file), [...path.slice(path.indexOf(file)), file].join("\n"))
    if (done.has(file) || file.includes("/src/writes/")) return
    for (const other of importsOf(file)) visit(other, [...path, file])
    done.add(file)
  }
  for (const entry of ["index", "cache", "indexeddb", "sqlite", "pglite", "pglite-sync", "react"])
    visit(new URL(`../src/${entry}.ts`, import.meta.url).href, [])
  assert(done.size > 40)
})
