// Each state that a page has had must be Postgres's after one transaction, and no earlier one than the state before it.

import assert from "node:assert/strict"
import type { Client } from "pg"
import type { Task } from "../web/sync"

/** A part that says that it is loading is left out. */
export interface State {
  teams?: string[]
  assignee: string
  columns: { status: string; count?: number; from?: string; fromId?: string; cards?: string[] }[]
}

/** It runs in the page, and sees every state that a frame could show. The client's own tests judge those with guesses. */
export function watch() {
  let last = ""
  new MutationObserver(() => {
    if (!document.querySelector("header[data-pending='0']") || document.querySelector("main[data-search]")) return
    const texts = (part: Element | null, selector: string) => (part ? Array.from(part.querySelectorAll(selector), (it) => it.textContent) : undefined)
    const state: State = {
      teams: texts(document.querySelector("nav[aria-busy=false]"), "[aria-pressed=true]"),
      assignee: document.querySelector("main")?.dataset.assignee ?? "",
      columns: Array.from(document.querySelectorAll("section"), (section) => {
        const [count, list] = [section.querySelector("data"), section.querySelector<HTMLElement>("ol[aria-busy=false]")]
        return { status: section.id, count: count ? Number(count.textContent.replaceAll(",", "")) : undefined, from: list?.dataset.from, fromId: list?.dataset.fromId, cards: texts(list, "li") }
      }),
    }
    if (last !== JSON.stringify(state)) console.info(JSON.stringify(state))
    last = JSON.stringify(state)
  }).observe(document, { subtree: true, childList: true, attributes: true, characterData: true })
}

/** The check never scrolls the backlog this far, so the tasks below are only counted. */
const DEEP = "status = 'backlog' AND rank < 990000"

/** Begins to record every change, and returns the function that judges a user's states. */
export async function startJudge(database: Client) {
  // Writers take turns, so the changes are numbered in the order of their commits.
  await database.query(`BEGIN;
    CREATE TABLE changes (step serial, version xid8 DEFAULT pg_current_xact_id(), name text, old json, new json);
    CREATE FUNCTION take_turn() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_advisory_xact_lock(1); RETURN NULL; END';
    CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS
      'BEGIN INSERT INTO changes (name, old, new) VALUES (TG_TABLE_NAME, to_json(OLD), to_json(NEW)); RETURN NULL; END'`)
  for (const table of ["tasks", "members", "labels"]) {
    await database.query(`CREATE TRIGGER take_turn BEFORE INSERT OR UPDATE OR DELETE ON ${table} EXECUTE FUNCTION take_turn();
      CREATE TRIGGER note AFTER INSERT OR UPDATE OR DELETE ON ${table} FOR EACH ROW EXECUTE FUNCTION note();
      INSERT INTO changes (name, new) SELECT '${table}', to_json(t) FROM ${table} t ${table === "tasks" ? `WHERE NOT (${DEEP})` : ""}`)
  }
  const deep = await database.query(`SELECT team_id, status, assignee_id, count(*)::int FROM tasks WHERE ${DEEP} GROUP BY 1, 2, 3`)
  await database.query("COMMIT")

  return async (user: string, states: State[]) => {
    const { rows: changes } = await database.query("TABLE changes ORDER BY step")
    const [tasks, pairs] = [new Map<string, Task>(), new Set<string>()]
    let at = 0
    function commit() {
      for (const { version } = changes[at]; changes[at]?.version === version; at++) {
        const { name, old, new: row } = changes[at]
        if (name === "tasks") tasks.set(row.id, row)
        else if (row) pairs.add(Object.values(row).join())
        else pairs.delete(Object.values(old).join())
      }
    }
    const textOf = ({ id, title, assignee_id }: Task) =>
      [title, id, ...["bug", "feature", "urgent"].filter((name) => pairs.has(`${id},${name}`)), assignee_id?.[0]?.toUpperCase()].join("")
    function fits({ teams, assignee, columns }: State) {
      const mine = ["Design", "Growth", "Mobile", "Platform"].filter((team) => pairs.has(`${user},${team}`))
      return `${teams ?? mine}` === `${mine}` && columns.every(({ status, count, from, fromId = "", cards }) => {
        const isIn = (it: Task) => it.status === status && mine.includes(it.team_id) && (!assignee || it.assignee_id === assignee)
        const all = [...tasks.values()].filter(isIn).sort((a, b) => b.rank - a.rank || (a.id < b.id ? -1 : 1))
        const total = deep.rows.filter(isIn).reduce((sum, group) => sum + group.count, all.length)
        const middle = all.filter(({ rank, id }) => rank > Number(from) || (rank === Number(from) && id < fromId)).length
        const listed = all.slice(Math.max(middle - 60, 0), middle + 60)
        return (count ?? total) === total && (!cards || `${cards}` === `${listed.map(textOf)}`)
      })
    }
    commit()
    for (const state of states) {
      while (!fits(state)) {
        assert(at < changes.length, `${user} saw what Postgres never had: ${JSON.stringify(state)}`)
        commit()
      }
    }
    assert(states.length > 20)
    console.log(`${user}: all ${states.length} states were exact`)
  }
}
