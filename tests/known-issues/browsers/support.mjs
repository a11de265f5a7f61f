// What some scripts in this folder share: a client with optimistic writes in this process.
import WebSocket from 'ws';
import { built, guesses, sign } from '../writes/support.mjs';

export const { createClient, dehydrate } = await built('index'),
  { createWrites } = await built('writes');
export const connect = ({ engine }, claims = { sub: 'ada' }, options = {}) =>
  createClient({ url: engine.url, token: sign(claims), WebSocket, ...options });
export const writesOf = (client, { site }, options) =>
  createWrites(client, { url: `${site.url}/api/write`, guesses: guesses(), ...options });

// Lists what `show` gives, now and whenever that changes.
export function history(query, show) {
  const seen = [show(query.rows)];
  query.subscribe(({ rows }) => seen.at(-1) !== show(rows) && seen.push(show(rows)));
  return seen;
}
