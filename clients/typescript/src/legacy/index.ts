// Electric's clients make one request after another for each shape. This package answers their live requests from a
// channel, so that all shapes share one connection and change together.
//
//   channel.ts      takes each request, and decides when the shapes are given a checkpoint
//   attach.ts       gives each stream options of its own, through which it is known
//   streams.ts      knows of every stream, and says which of them are at a checkpoint
//   stream.ts       one stream, and how to be sure that its listeners have finished
//   doubts.ts       tells a stream's second loop from a second stream
//   subsets.ts      keeps the subsets of one stream in agreement
//   member.ts       one shape: its pending request, its changes and its token
//   request.ts      reads Electric's requests, makes them over HTTP, and writes the responses
//   connection.ts   keeps a connection to some node, by one of transports.ts
//   pglite.ts       mends what `pglite-sync` has saved, and waits for its transactions

import { Channel } from "./channel.js"
import type { ChannelOptions } from "./channel.js"

export { refetchUnfinished } from "./pglite.js"
export type { Attached, StreamOptions } from "./attach.js"
export type { Channel, ChannelOptions, Checkpoint } from "./channel.js"

/** Makes a channel. It connects when its first shape is up to date, and disconnects when its last has gone. */
export function createChannel(options: ChannelOptions): Channel {
  return new Channel(options)
}
