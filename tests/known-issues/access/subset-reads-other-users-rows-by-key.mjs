// On a shape that is looked up by a claim, a subset by primary key still makes the engine read whichever rows the
// client names, and charges their bytes to the client's budget. The next 429 then says whether other users' keys exist.
// That breaks "they cannot choose which rows the engine reads" (SECURITY.md), "a client cannot make it read other
// people's rows" and "not even an error can reveal another row".
import { Postgres } from '../lib.mjs';
import { Engine, setUpFailed, token, verdict } from './support.mjs';

const pg = new Postgres();
await pg.database(
  'app',
  `CREATE TABLE patients (email text PRIMARY KEY, clinic int, notes text); CREATE INDEX ON patients (clinic);
  INSERT INTO patients SELECT g || '@example.com', g % 10, 'x' FROM generate_series(1, 50000) g;
  INSERT INTO patients VALUES ('ada@example.com', 99, repeat('x', 150000)); ANALYZE`,
);
// The budget is small so that one row spends it. With the default, a user first spends nearly all of it.
const node = await new Engine(
  'node',
  pg.url('app'),
  `[limits]\nsource_bytes_per_user = "100KB"\n[shapes.mine]\ntable = "patients"\nwhere = "clinic = $1"\nparams = [{ claim = "clinic" }]\n`,
).ready();

// What a user of clinic 7 sees on asking for somebody else's key, and then for any other.
async function probe(user, email) {
  const ask = async (key) => {
    const r = await node.get('/v1/shapes/mine', {
      bearer: token(user, 600, { clinic: 7 }),
      offset: '-1',
      body: { where: 'email = $1', params: [key] },
    });
    return r.status === 200 ? `200 with ${JSON.parse(r.text).data.length} rows` : r.status;
  };
  return `${await ask(email)}, then ${await ask(`nobody-${user}`)}`;
}

const [absent, present] = [await probe('a', 'bob@example.com'), await probe('b', 'ada@example.com')];
if (!absent.startsWith('200')) setUpFailed(`a subset is not answered: ${absent}`);
verdict(
  absent !== present &&
    `a key that does not exist gives ${absent}; one that exists only in another clinic gives ${present}. The two must look alike`,
);
