export * from "./api.js"
export * from "./delta.js"
export { createChannel, refetchUnfinished } from "./legacy/index.js"
