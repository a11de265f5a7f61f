// A page that a server has rendered goes back to the device's older rows, or goes blank on a first visit, as soon as any write is pending.
// The page keeps the server's rows until the client has caught up, but gives them up at once for a guess. So rows that were deleted
// long ago come back, and newer ones vanish, for as long as the engine takes to answer. Promises B2 and P64.
import { broken, verdict } from '../writes/support.mjs';
import { visit } from './rendered.mjs';

for (const isReturning of [true, false]) {
  const control = await visit(`control-${isReturning}`, { isReturning });
  if (control !== 'current') broken(`without a write, the page showed ${control}`);
}
const returning = await visit('ada', { isReturning: true, writes: true }),
  first = await visit('ben', { writes: true });
verdict([
  returning !== 'current' && `a returning user's page went back: ${returning}`,
  first !== 'current' && `a new user's page went blank: ${first}`,
]);
