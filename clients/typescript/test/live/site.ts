import { once } from "node:events"
import { createServer } from "node:http"
import type { AddressInfo } from "node:net"
import { bundle } from "../model/bundle.js"

/** Serves a page that runs a script of this folder, and returns its address. */
export async function serve(script: string): Promise<string> {
  const text = await bundle([], { minify: true }, `test/live/${script}`)
  const site = createServer(({ url }, response) => {
    const isScript = url === "/page.js"
    response.writeHead(200, { "content-type": `text/${isScript ? "javascript" : "html"}; charset=utf-8` })
    response.end(isScript ? text : `<body><script type="module" src="/page.js"></script>`)
  })
  await once(site.listen(0, "127.0.0.1").unref(), "listening")
  return `http://127.0.0.1:${(site.address() as AddressInfo).port}`
}
