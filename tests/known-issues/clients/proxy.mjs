// The documented proxy, as a `handle` for browser.mjs: /api/NAME is the shape that `shapes[NAME]()` gives, with a ticket for Ada.
import http from 'node:http';
import { SECRET } from '../common.mjs';
export function proxy(node, shapes) {
  const handle = async (request, response) => {
    const { pathname, searchParams } = new URL(request.url, 'http://127.0.0.1');
    if (!pathname.startsWith('/api/')) return false;
    if (handle.isDown) {
      response.writeHead(502).end('Bad Gateway');
      return true;
    }
    handle.offsets.push(searchParams.get('offset'));
    const query = new URLSearchParams({
      ...Object.fromEntries(searchParams),
      ...(await shapes[pathname.slice(5)]()),
      secret: SECRET,
      ticket_for: 'ada',
    });
    http
      .get(`${node.url}/v1/shape?${query}`, { maxHeaderSize: 1e6 }, (answer) =>
        answer.on('error', () => response.destroy()).pipe(response.writeHead(answer.statusCode, answer.headers)),
      )
      .on('error', () => response.destroy());
    return true;
  };
  return Object.assign(handle, { offsets: [] });
}
