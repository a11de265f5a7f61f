// Ties a client to the state of a React Native app and of its network. docs/react-native.md is the manual.

import type { Client } from "./api.js"
import type { LiveClient } from "./client.js"
import { listen } from "./query.js"
import type { Timer } from "./timing.js"

/** In milliseconds. How long an app that has gone to the background stays connected for the sake of pending writes. */
const SENDING_TIME = 10_000

/** What is used of the state that NetInfo reports. */
export interface NetworkState {
  type: string
  isConnected: boolean | null
  details?: object | null
}

/** The app passes these modules, so that this package depends on neither. */
export interface Platform {
  /** From `react-native`. */
  AppState: {
    currentState?: string | null
    addEventListener(type: "change", listener: (state: string) => void): { remove(): void }
  }
  /** From `@react-native-community/netinfo`. */
  NetInfo?: { addEventListener(listener: (state: NetworkState) => void): () => void }
}

/**
 * Pauses the client while the app is in the background or has no network, and reconnects it when the network changes. That
 * lasts until the client is closed, or the result is called.
 */
export function followApp(client: Client, { AppState, NetInfo }: Platform): () => void {
  if (typeof AppState?.addEventListener !== "function") throw new TypeError("followApp takes { AppState, NetInfo }")
  const { host } = (client as LiveClient).parts()
  let [isInBackground, isOffline] = [AppState.currentState === "background", false]
  let [network, sending, leftAt]: [string | undefined, Timer | undefined, number] = [undefined, undefined, 0]

  function update() {
    // Android runs no timers in the background, but passes on what the connection brings.
    const isLate = Math.abs(Date.now() - leftAt) >= SENDING_TIME
    if (!isInBackground || isOffline || isLate || !host.overlay?.hasGuesses) sending = void clearTimeout(sending)
    if (isOffline || (isInBackground && sending === undefined)) client.pause()
    else client.resume()
  }

  // iOS is `inactive` for a moment, as while it shows a system dialog.
  const app = AppState.addEventListener("change", (state) => {
    if (state === "inactive" || isInBackground === (state === "background")) return
    isInBackground = !isInBackground
    // The system may have suspended the app before it was paused, and closed its sockets.
    if (sending !== undefined) client.reconnect()
    clearTimeout(sending)
    leftAt = Date.now()
    sending = setTimeout(() => {
      leftAt = 0
      update()
    }, SENDING_TIME)
    update()
    // The system may end the app without another word. The client reports a store that fails.
    if (isInBackground) client.saved().catch(() => {})
  })

  const stopNetInfo = NetInfo?.addEventListener(({ type, isConnected, details }) => {
    // It also reports each change in the signal's strength.
    const { ipAddress, bssid } = (details ?? {}) as Record<string, unknown>
    const [former, present] = [network, `${type} ${ipAddress} ${bssid}`]
    ;[network, isOffline] = [present, isConnected === false]
    if (former !== undefined && former !== present && !isOffline) client.reconnect()
    update()
  })

  const removers = [
    () => app.remove(),
    () => clearTimeout(sending),
    stopNetInfo,
    listen(host.listeners, () => sending !== undefined && update()),
    client.onClose(stop),
  ]
  function stop() {
    for (const remove of removers.splice(0)) remove?.()
    client.resume()
  }
  update()
  return stop
}
