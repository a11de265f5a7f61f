// All that the adapter assumes of TanStack DB's effects. The tests pin it, in the oldest version and the newest.
//
// What runs an effect is out of reach. But it compiles a graph and at once subscribes to each source, outside the sync of any
// live query, with the option `onLoadSubsetError`. After each subscription it listens to that source's status.

import { type Collection, createCollection, createLiveQueryCollection } from "@tanstack/db"
import { type Builder, builderOf, override } from "./internals.js"

export type Change = [[key: unknown, row: [value: unknown, place?: string]], count: number]
export type Subscription = ReturnType<Collection["subscribeChanges"]>

interface Operator {
  inputMessages(): { getInner(): Change[] }[]
  run(): void
}

interface Graph {
  addOperator(operator: Operator): void
  pendingWork(): boolean
  step(): void
  run(): void
}

/** It stands between an effect's query and its handlers. */
export interface Gate {
  take(changes: Change[]): void
  /** It is asked only when the query has worked out all its changes. */
  readonly isDue: boolean
  release(): Change[]
}

export interface EffectSupervisor {
  /** `schedule` has the effect run. */
  subscribed(source: Collection, subscription: Subscription, schedule: () => void): void
  /** Whether the effect is to hear nothing of its source's failure, which would end it. */
  outlasts(source: Collection): boolean
  /** Whether one of the sources so far reads our collections. */
  readonly isOurs: boolean
}

/** The `output` is the graph's last operator. */
function insertGate(graph: Graph, output: Operator, gate: Gate): void {
  const [drain, pendingWork] = [output.inputMessages.bind(output), graph.pendingWork.bind(graph)]
  let released: Change[] = []
  output.inputMessages = () => {
    for (const message of drain()) gate.take(message.getInner())
    const changes = released
    released = []
    return [{ getInner: () => changes }]
  }
  graph.pendingWork = () => pendingWork() || gate.isDue
  // An effect may ask for more rows after each run, and runs again for as long as there is work.
  graph.run = () => {
    if (!pendingWork()) released = gate.release()
    do graph.step()
    while (pendingWork())
  }
}

/** If its query throws, the effect ends. TanStack DB would drop the runs of all the live queries that come after it. */
function endOnThrow(graph: Graph, end: (error: unknown) => void): void {
  const run = graph.run.bind(graph)
  graph.run = () => {
    try {
      run()
    } catch (error) {
      end(error)
    }
  }
}

/** The next listener of the collection's status hears only some of them. */
function filterNextListener(collection: Collection, isHeard: (status: string) => boolean): void {
  type Listener = (event: { status: string }) => void
  const on = collection.on.bind(collection) as (name: string, listener: Listener) => () => void
  let isWaiting = true
  const stop = () => {
    if (isWaiting) end()
    isWaiting = false
  }
  const end = override(collection, "on", () => (name: string, listener: Listener) => {
    if (name !== "status:change") return on(name, listener)
    stop()
    return on(name, (event) => isHeard(event.status) && listener(event))
  })
  queueMicrotask(stop)
}

export function superviseEffects(supervise: (insert: (gate: Gate) => void) => EffectSupervisor): void {
  const source = createCollection<object, number>({ getKey: () => 0, sync: { sync() {} } })
  const sample = createLiveQueryCollection({ query: (q) => q.from({ source }), startSync: true })
  const builders: Builder = Object.getPrototypeOf(builderOf(sample))
  const graphs: Graph = Object.getPrototypeOf(builderOf(sample)!.currentSyncState!.graph)
  const collections: Collection = Object.getPrototypeOf(source)
  for (const collection of [sample, source]) void collection.cleanup()
  if (!("addOperator" in graphs && "step" in graphs))
    throw new Error("this version of TanStack DB cannot keep its effects exact")

  /** The graph that was last added to, unless that is known to be a live query's. */
  let compiled: { graph: Graph; output: Operator; supervisor?: EffectSupervisor } | undefined
  let isInLiveQuery = false
  /** Whatever an effect's subscription sets off, the effect is the one that subscribes next. */
  function apart<Result>(isLiveQuery: boolean, action: () => Result): Result {
    const outer = [compiled, isInLiveQuery] as const
    ;[compiled, isInLiveQuery] = [undefined, isLiveQuery]
    try {
      return action()
    } finally {
      ;[compiled, isInLiveQuery] = outer
    }
  }

  const [{ addOperator }, { getConfig }, { subscribeChanges }] = [graphs, builders, collections]
  graphs.addOperator = function (output) {
    addOperator.call(this, output)
    if (isInLiveQuery) return
    if (!compiled) queueMicrotask(() => (compiled = undefined))
    compiled = { graph: this, output }
  }
  builders.getConfig = function () {
    compiled = undefined
    const config = getConfig.call(this)
    const { sync } = config.sync
    config.sync.sync = (target) => apart(true, () => sync(target))
    return config
  }
  collections.subscribeChanges = function (listener, options) {
    const effect = options?.onLoadSubsetError && compiled
    if (!effect) return subscribeChanges.call(this, listener, options)
    effect.supervisor ??= supervise((gate) => insertGate(effect.graph, effect.output, gate))
    const { supervisor } = effect
    const subscription = apart(false, () => subscribeChanges.call(this, listener, options))
    supervisor.subscribed(this, subscription, () => listener([]))
    if (supervisor.isOurs) endOnThrow(effect.graph, (error) => options.onLoadSubsetError!({ error } as never))
    filterNextListener(this, (status) => status !== "error" || !supervisor.outlasts(this))
    return subscription
  }
}
