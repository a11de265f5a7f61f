// With the option `user`, a tab is served by the leading tab's token although its own has another role, or a longer or shorter list of teams.
// A tab whose token has gained a role keeps a 403, one that has gained a team is live without that team's rows, and one that has lost
// either is live with rows that its token does not allow. `refresh()` does not help. Promises B2, P31 and N3.
import { SHAPES, broken, device, sign, stack, until, verdict } from '../writes/support.mjs';

const { note, load } = await stack({
  shapes: `${SHAPES}
[shapes.shared]
table = "notes"
where = "space = ANY($1)"
params = [{ claim = "teams" }]
[shapes.everything]
table = "notes"
require = { role = "admin" }
`,
});
await note('n1', 'red', 'red');
await note('n2', 'blue', 'blue');
const MEMBER = { role: 'member', teams: ['red'] },
  ADMIN = { role: 'admin', teams: ['red', 'blue'] };
const EXPECTED = new Map([
  [MEMBER, 'shared: live red, everything: error 403'],
  [ADMIN, 'shared: live blue red, everything: live blue red'],
]);
const shown = (page) =>
  page.evaluate(() =>
    Object.entries(queries)
      .map(
        ([name, { status, rows, error }]) =>
          `${name}: ${status} ${
            error?.status ??
            rows
              .map((it) => it.title)
              .sort()
              .join(' ')
          }`,
      )
      .join(', '),
  );

// Returns what the second tab shows, if that is still not what its own token gives after 15 s.
async function secondTab(first, second, options) {
  const browser = await device();
  await load(browser, { token: sign({ sub: 'ada', ...first }), ...options });
  const page = await load(browser, { token: sign({ sub: 'ada', ...second }), ...options });
  await page.evaluate(() => {
    window.queries = { shared: client.query('shared'), everything: client.query('everything') };
    return client.refresh();
  });
  const isRight = await until(async () => (await shown(page)) === EXPECTED.get(second), 15000);
  const wrong = isRight ? null : await shown(page);
  await browser.close();
  return wrong;
}

const control = (await secondTab(ADMIN, ADMIN, { user: 'ada' })) ?? (await secondTab(ADMIN, MEMBER, {}));
if (control) broken(`the control failed: ${control}`);
const [gained, lost] = await Promise.all([
  secondTab(MEMBER, ADMIN, { user: 'ada' }),
  secondTab(ADMIN, MEMBER, { user: 'ada' }),
]);
verdict([
  gained && `a tab with the token of an admin in both teams shows ${gained}`,
  lost && `a tab with the token of a member of red shows ${lost}`,
]);
