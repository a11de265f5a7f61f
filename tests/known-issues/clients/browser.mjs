// A page in Chromium. `source` is a JSX module, resolved from the client's folder. PGlite is served unbundled at /pglite/.
// `handle(request, response)` may answer a request itself, by returning true.
import fs from 'node:fs';
import http from 'node:http';
import path from 'node:path';
import { env, port } from '../lib.mjs';
import { load } from '../apps/support.mjs';
const { build } = await load('node_modules/esbuild/lib/main.js'),
  { chromium } = await load('node_modules/playwright-core/index.mjs');
export async function app(source, { handle, args = [] } = {}) {
  const script = (
    await build({
      stdin: { contents: source, loader: 'jsx', resolveDir: env.SHAREDVIEW_CLIENT },
      jsx: 'automatic',
      bundle: true,
      external: ['/pglite/*'],
      format: 'esm',
      write: false,
      logLevel: 'error',
    })
  ).outputFiles[0].text;
  const p = port(),
    url = `http://127.0.0.1:${p}`;
  http
    .createServer(async (request, response) => {
      const send = (type, body) => response.writeHead(200, { 'content-type': type }).end(body);
      if (await handle?.(request, response)) return;
      if (request.url === '/app.js') return send('text/javascript', script);
      if (request.url.startsWith('/pglite/'))
        return send(
          { '.js': 'text/javascript', '.wasm': 'application/wasm' }[path.extname(request.url)] ??
            'application/octet-stream',
          fs.readFileSync(
            path.join(
              env.PGLITE ?? path.join(env.SHAREDVIEW_CLIENT, 'node_modules/@electric-sql/pglite'),
              'dist',
              request.url.slice(8),
            ),
          ),
        );
      send(
        'text/html',
        '<!doctype html><meta charset="utf-8"><link rel="icon" href="data:,"><div id="root"></div><script type="module" src="/app.js"></script>',
      );
    })
    .listen(p, '127.0.0.1');
  const browser = await chromium.launch({ executablePath: env.CHROMIUM, args });
  // One device: its tabs share IndexedDB, locks and connections.
  const device = async () => {
    const context = await browser.newContext();
    return Object.assign(
      async (where = '/') => {
        const page = await context.newPage();
        await page.goto(url + where);
        return page;
      },
      { context },
    );
  };
  return { url, browser, device };
}
