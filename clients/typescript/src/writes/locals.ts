// On the API's side: ends local settings with the handler's own transaction. That is a savepoint, which they would outlast.
//
// Postgres lists no custom settings, so their names are taken from the handler's statements and the database's functions.
// Their former values are kept in one more local setting.

import { tokensIn } from "./lexing.js"

const NAMED = /^(time zone|session authorization|[\w".]+( \. [\w"]+)*)/
const ALIASES = new Map([
  ["time zone", "timezone"],
  ["session authorization", "session_authorization"],
  ["schema", "search_path"],
])

const FORMER = "coalesce(nullif(current_setting('sharedview.former', true), ''), '{}')::jsonb"
/** Objects below that number are Postgres's own. */
const IN_FUNCTIONS = `SELECT lower((regexp_matches(concat(prosrc, pg_get_function_sqlbody(oid)),
  '(?:set_config[[:space:]]*[(][[:space:]]*''|set[[:space:]]+local[[:space:]]+"?)([a-z0-9_]+[.][a-z0-9_.]+|role|search_path)', 'gi'))[1])
  FROM pg_proc WHERE oid >= 16384 AND probin IS NULL`

/**
 * Runs once a handler goes on after its `COMMIT`. If settings must be put back, deferred triggers run first, since they may
 * read those. No statement gives each constraint its own default back, so those that begin deferred are named.
 */
export const RESTORE = `DO $$
  DECLARE
    changed text[] := ARRAY(SELECT key FROM jsonb_each_text(${FORMER}) WHERE value <> coalesce(current_setting(key, true), '')
      ORDER BY key <> 'session_authorization', key <> 'role');
    it text;
  BEGIN
    IF changed = '{}' THEN RETURN; END IF;
    SET CONSTRAINTS ALL IMMEDIATE;
    FOREACH it IN ARRAY changed LOOP PERFORM set_config(it, ${FORMER} ->> it, true); END LOOP;
    FOR it IN SELECT format('%s.%I', connamespace::regnamespace, conname) FROM pg_constraint GROUP BY connamespace, conname
      HAVING bool_or(condeferred) AND bool_and(condeferrable) AND has_schema_privilege(connamespace, 'USAGE')
        AND NOT pg_is_other_temp_schema(connamespace)
    LOOP EXECUTE format('SET CONSTRAINTS %s DEFERRED', it); END LOOP;
  END $$`

/** What must run before a transaction that these statements begin, or else before they run in one that is open. */
export function saving(sql: string, values: readonly unknown[], isBeginning: boolean): string | undefined {
  const found = /local|set_config/i.test(sql) ? localsIn(sql, values) : []
  const names = found.map((it) => ALIASES.get(it) ?? it).filter((it) => /^[\w.]+$/.test(it))
  if (names.length === 0 && !isBeginning) return
  const given = `SELECT unnest('{${names.map((it) => `"${it}"`)}}'::text[])`
  const [all, kept] = isBeginning ? [`${given} UNION ${IN_FUNCTIONS}`, "'{}'"] : [given, FORMER]
  return `SELECT set_config('sharedview.former', (coalesce(jsonb_object_agg(name, coalesce(current_setting(name, true), '')), '{}') || ${kept})::text, true)
    FROM (${all}) AS it (name)`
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
