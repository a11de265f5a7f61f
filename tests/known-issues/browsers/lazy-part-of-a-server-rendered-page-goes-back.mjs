// A part of a server-rendered page that hydrates late, as under `Suspense` with `React.lazy`, goes back to the device's older rows, or goes
// blank on a first visit. The server's rows are given up for the whole page as soon as none of the components that have hydrated so far
// needs them. Promises B2 and P64.
import { broken, verdict } from '../writes/support.mjs';
import { visit } from './rendered.mjs';

for (const isReturning of [true, false]) {
  const control = await visit(`control-${isReturning}`, { isReturning });
  if (control !== 'current') broken(`with no lazy part, the page showed ${control}`);
}
const returning = await visit('ada', { isReturning: true, isLazy: true }),
  first = await visit('ben', { isLazy: true });
verdict([
  returning !== 'current' && `a returning user's page went back: ${returning}`,
  first !== 'current' && `a new user's page went blank: ${first}`,
]);
