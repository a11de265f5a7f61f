// The operator adds `max_offset_age = "1h"` to the file of shapes, and sends SIGHUP. A client whose offset is four seconds old is then told to refetch, although its shape
// has not changed and its node keeps its data directory.
// Promises: N37 (only changed shapes' clients refetch), D9, docs/permissions.md (they refetch "if they are away for longer, or if their node has a new data directory").
// Trigger: the file had no such limit before. Controls: a change of another limit, and the same absence once the limit has been in force.
// Cause: `OffsetAges::track` (crates/http/src/access/offset_age.rs) takes no notes while there is no limit, so every earlier position counts as too old.
import { abort, sleep, token } from '../record/cluster.mjs';
import { SHAPES, teams, verdict } from '../record/teams.mjs';
import fs from 'node:fs';
const { cluster } = await teams({ users: 1, counts: { ingest: 'a', store: 'ab', serve: 'a', edge: '' } });
const [node] = cluster.of('serve');
async function resumeAcross(limits) {
  const { headers } = await node.get('/v1/shapes/tasks?offset=-1', 5000, token(1));
  await sleep(500);
  fs.writeFileSync(cluster.file, `[limits]\n${limits}\n${SHAPES}`);
  node.signal('SIGHUP');
  await sleep(3500);
  const r = await node.get(
    `/v1/shapes/tasks?offset=${headers.get('electric-offset')}&handle=${headers.get('electric-handle')}`,
    5000,
    token(1),
  );
  return r.status !== 200 && `${r.status} ${r.headers.get('sharedview-refetch-reason')}`;
}
if (await resumeAcross('shapes_per_user = 500')) abort('another limit caused a refetch too');
const refusal = await resumeAcross('max_offset_age = "1h"');
if (await resumeAcross('max_offset_age = "30m"')) abort('a shorter limit caused a refetch too');
verdict(refusal && `with a new limit of an hour, a client that was away for 4 s got a ${refusal}`);
