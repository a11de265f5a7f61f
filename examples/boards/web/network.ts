// The "Go offline" switch, which pauses the client in all of a user's tabs.

import type { Client } from "@sharedview/client"

const KEY = `offline ${new URLSearchParams(location.search).get("user") ?? "ada"}`

export const isOffline = () => localStorage.getItem(KEY) === "true"

export function setOffline(value: boolean) {
  localStorage.setItem(KEY, `${value}`)
  // A browser tells only the other tabs.
  dispatchEvent(new Event("storage"))
}

export function onSwitch(listener: () => void) {
  addEventListener("storage", listener)
  return () => removeEventListener("storage", listener)
}

export function followSwitch(client: Client) {
  const follow = () => (isOffline() ? client.pause() : client.resume())
  onSwitch(follow)
  follow()
}
