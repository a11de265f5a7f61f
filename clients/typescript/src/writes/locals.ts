// On the API's side: ends a handler's `SET LOCAL` with its own transaction. That is a savepoint, which the setting would outlast.

const SET_LOCAL = /\bset\s+local\s+(time\s+zone\b|session\s+authorization\b|[\w."]+)/gi
const SET_CONFIG = /\bset_config\s*\(\s*('[\w.]+'|\$\d+)(?:(?!set_config).)*?,\s*(true|false|\$\d+)\s*\)/gis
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
    const valueIn = (term: string) => {
      const value = term[0] === "$" ? values[Number(term.slice(1)) - 1] : term
      return typeof value === "string" || value === true ? `${value}` : ""
    }
    const given = [
      ...Array.from(sql.matchAll(SET_LOCAL), (it) => it[1]!),
      ...Array.from(sql.matchAll(SET_CONFIG), (it) => (/^true$/i.test(valueIn(it[2]!)) ? valueIn(it[1]!) : "")),
    ]
    const names = given
      .map((it) => it.toLowerCase().replace(/["']/g, "").replace(/\s+/, " "))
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
