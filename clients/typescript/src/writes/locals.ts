// On the API's side: ends a handler's `SET LOCAL` with its own transaction. That is a savepoint, which the setting would outlast.

import { tokensIn } from "./nesting.js"

const NAMED = /^(time zone|session authorization|[\w".]+( \. [\w"]+)*)/
const ALIASES = new Map([
  ["time zone", "timezone"],
  ["session authorization", "session_authorization"],
  ["schema", "search_path"],
])

const settingOf = (name: string) => `coalesce(current_setting('${name}', true), '')`

/** Each former value is kept in a setting of its own, after a `=`, so that a rollback undoes that along with the change. */
export class Locals {
  /** Where each former value is, in the order of the changes. */
  readonly #slots = new Map<string, string>()

  /** What must run before this statement of a handler's transaction, if anything. */
  saving(sql: string, values: readonly unknown[]): string {
    if (!/local|set_config/i.test(sql)) return ""
    const names = localsIn(sql, values)
      .map((it) => ALIASES.get(it) ?? it)
      .filter((it) => /^[\w.]+$/.test(it))
    const statements = names.map((name) => {
      const slot = this.#slots.get(name) ?? `sharedview.former_${this.#slots.size}`
      this.#slots.set(name, slot)
      return `SELECT set_config('${slot}', '=' || ${settingOf(name)}, true) WHERE ${settingOf(slot)} = '';`
    })
    return statements.join("")
  }

  /** What must run once that transaction has ended, if anything. */
  restoring(): string {
    const statements = Array.from(
      this.#slots,
      ([name, slot]) =>
        `SELECT set_config('${name}', substr(${settingOf(slot)}, 2), true) WHERE ${settingOf(slot)} NOT IN ('', '=' || ${settingOf(name)});
         SELECT set_config('${slot}', '', true);`,
    )
    this.#slots.clear()
    return statements.reverse().join("")
  }
}

/** The names that the statements set locally. What their strings and comments say does not count, but the body of a `DO` does. */
function localsIn(sql: string, values: readonly unknown[]): string[] {
  const tokens = Array.from(tokensIn(sql))
  const words = tokens.map(({ token }) => token.toLowerCase())
  /** Of a constant or a parameter, with or without a cast. */
  const valueIn = (term: string[] = []) => {
    const [text = ""] = term.join("").split("::")
    const value = /^\$\d+$/.test(text) ? values[Number(text.slice(1)) - 1] : /^'(.*)'$|^true$/.exec(text)?.[0]
    return typeof value === "string" || value === true ? `${value}`.toLowerCase().replaceAll("'", "") : ""
  }
  return words.flatMap((word, at) => {
    if (word === "set" && words[at + 1] === "local")
      return NAMED.exec(words.slice(at + 2, at + 12).join(" "))?.[0].replace(/"| (?=\.)|(?<=\.) /g, "") ?? []
    if (word === "set_config" && words[at + 1] === "(") {
      const [name, , isLocal] = argumentsAt(words, at + 2)
      return /^(t|true|on|yes|1)$/.test(valueIn(isLocal)) ? valueIn(name) : []
    }
    if (words[at - 1] !== "do" || !/^\$.*\$$/.test(word)) return []
    return localsIn(sql.slice(tokens[at]!.start + word.length, tokens[at]!.end - word.length), [])
  })
}

function argumentsAt(words: string[], start: number): string[][] {
  const list: string[][] = [[]]
  for (let [at, depth] = [start, 0]; at < words.length; at++) {
    const word = words[at]!
    depth += Number(word === "(" || word === "[") - Number(word === ")" || word === "]")
    if (depth < 0) break
    if (word === "," && depth === 0) list.push([])
    else list.at(-1)!.push(word)
  }
  return list
}
