// On the API's side: ends local settings with the handler's own transaction. That is a savepoint, which they would outlast.
//
// Postgres lists no custom settings, so their names are taken from the handler's statements and the database's functions.
// Their former values are kept in one more local setting. A name that may have been set for the session is left alone, since
// its former value is another request's.

import { tokensIn } from "./lexing.js"

const SCOPE = /^(local|session) (?!authorization)/
const NAMED = /^(time zone|session authorization|[\w".]+( \. [\w"]+)*)/
const ALIASES = new Map([
  ["time zone", "timezone"],
  ["session authorization", "session_authorization"],
  ["schema", "search_path"],
])

const FORMER = "coalesce(nullif(current_setting('sharedview.former', true), ''), '{}')::jsonb"
const [SPACE, SETTING] = ["[[:space:]]*", "([a-z0-9_]+[.][a-z0-9_.]+|role|search_path)"]
/** The names that functions set locally, and never for the session. Objects below that number are Postgres's own. */
const IN_FUNCTIONS = `SELECT name FROM (
    SELECT lower(concat(prosrc, pg_get_function_sqlbody(oid)) COLLATE "C") FROM pg_proc WHERE oid >= 16384 AND probin IS NULL OFFSET 0
  ) AS source (body), LATERAL (
    SELECT substring(args FROM '^${SPACE}[(]${SPACE}''${SETTING}'''),
      args ~ '[,>=]${SPACE}(true|''(t|true|on)'')${SPACE}[):]' AND args !~ '[,>=]${SPACE}false${SPACE}[):]'
    FROM unnest((string_to_array(body, 'set_config'))[2:]) AS rest, split_part(rest, ';', 1) AS args
    UNION ALL
    SELECT (regexp_matches(body, 'set${SPACE}local${SPACE}"?${SETTING}', 'g'))[1], true WHERE strpos(body, 'local') > 0
  ) AS setting (name, is_local) WHERE name IS NOT NULL GROUP BY name HAVING bool_and(is_local)`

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
  const found = /set/i.test(sql) ? settingsIn(sql, values) : []
  const [local, lasting] = [true, false].map((isLocal) =>
    found
      .flatMap((it) => (it.isLocal === isLocal ? (ALIASES.get(it.name) ?? it.name) : []))
      .flatMap((name) => (/^[\w.]+$/.test(name) ? `"${name}"` : [])),
  )
  if (found.length === 0 && !isBeginning) return
  const given = `SELECT unnest('{${local}}'::text[])`
  const [all, kept] = isBeginning ? [`${given} UNION (${IN_FUNCTIONS})`, "'{}'"] : [given, FORMER]
  return `SELECT set_config('sharedview.former',
      ((coalesce(jsonb_object_agg(name, coalesce(current_setting(name, true), '')), '{}') || ${kept}) - '{${lasting}}'::text[])::text, true)
    FROM (${all}) AS it (name)`
}

/** What the statements set. What their strings and comments say does not count, but the body of a `DO` does. */
function settingsIn(sql: string, values: readonly unknown[]): { name: string; isLocal: boolean }[] {
  const tokens = Array.from(tokensIn(sql))
  const words = tokens.map(({ token }) => token.toLowerCase())
  /** Of a constant or a parameter, with or without a cast. */
  const valueIn = (term: string[] = []) => {
    const [text = ""] = term.join("").split("::")
    const value = /^\$\d+$/.test(text) ? values[Number(text.slice(1)) - 1] : /^'(.*)'$|^true$/.exec(text)?.[0]
    return typeof value === "string" || value === true ? `${value}`.toLowerCase().replaceAll("'", "") : ""
  }
  return words.flatMap((word, at) => {
    const isLocal = words[at + 1] === "local"
    // An `UPDATE` has a `SET` too.
    if (word === "set" && (isLocal || /^(;|begin|then|else)$/.test(words[at - 1] ?? ";"))) {
      const name = NAMED.exec(
        words
          .slice(at + 1, at + 12)
          .join(" ")
          .replace(SCOPE, ""),
      )?.[0]
      return name ? { name: name.replace(/"| (?=\.)|(?<=\.) /g, ""), isLocal } : []
    }
    if (word === "set_config" && words[at + 1] === "(") {
      const [name, , scope] = argumentsAt(words, at + 2)
      return { name: valueIn(name), isLocal: /^(t|true|on|yes|1)$/.test(valueIn(scope)) }
    }
    if (words[at - 1] !== "do" || !/^\$.*\$$/.test(word)) return []
    return settingsIn(sql.slice(tokens[at]!.start + word.length, tokens[at]!.end - word.length), [])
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
