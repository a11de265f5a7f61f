// Electric's clients make one request after another for each shape. This package answers their live requests from a
// channel, so that all shapes share one connection and change together.
//
//   channel.ts      takes each request, and decides when the shapes are given a checkpoint
//   streams.ts      knows of every stream, and says which of them are at a checkpoint
//   member.ts       one shape: its pending request, its changes and its token
//   request.ts      reads Electric's requests, makes them over HTTP, and writes the responses
//   connection.ts   keeps a connection to some node, by one of transports.ts

import { Channel } from "./channel.js"
import type { ChannelOptions } from "./channel.js"

export type { Channel, ChannelOptions, Checkpoint } from "./channel.js"

/** Makes a channel. It connects when its first shape is up to date, and disconnects when its last has gone. */
export function createChannel(options: ChannelOptions): Channel {
  return new Channel(options)
}
