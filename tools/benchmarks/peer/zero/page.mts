// The page of clients/typescript/test/live/speed.test.ts, with Zero's client in place of ours.

import { createBuilder, createSchema, defineQueries, defineQuery, number, string, table, Zero } from '@rocicorp/zero'

const tasks = table('tasks')
  .columns({
    id: number(),
    part: number().optional(),
    title: string().optional(),
    status: string().optional(),
    assignee: number().optional(),
    updated_at: number().optional(),
  })
  .primaryKey('id')
export const schema = createSchema({ tables: [tasks] })
export const tasksUpTo = (part: number) => createBuilder(schema).tasks.where('part', '<=', part)

if (globalThis.document) {
  const { count, store } = Object.fromEntries(new URLSearchParams(location.search))
  const zero = new Zero({ cacheURL: `http://127.0.0.1:${Number(location.port) + 1}`, schema, storageKey: store })
  const queries = defineQueries({ tasks: defineQuery(({ args }: { args: number }) => tasksUpTo(args)) })
  const view = zero.materialize(queries.tasks(Number(count) / 10_000))
  let changed = () => {}
  const ready = new Promise<void>((resolve) => {
    view.addListener((rows) => {
      if (rows.length === Number(count)) resolve()
      changed()
    })
  })
  const shown = ready.then(async () => {
    for (const row of view.data.slice(0, 50)) {
      document.body.appendChild(document.createElement('div')).append(Object.values(row).join(' '))
    }
    await new Promise((resolve) => requestAnimationFrame(() => setTimeout(resolve)))
    return { painted: performance.now() }
  })
  const app = {
    shown,
    rows: () => view.data,
    // Zero saves when the page is idle, and does not say when it has.
    saved: () => new Promise((resolve) => setTimeout(resolve, 4000)),
    // It applies a change over several tasks, so only the thread's whole time can be compared.
    nextChange: () =>
      new Promise((resolve) => {
        changed = () => resolve(Number.NaN)
      }),
  }
  Object.assign(window, { app })
}
