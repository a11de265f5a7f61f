# A node that is ahead of a crash that cannot be located

**The problem.** When Postgres will not say where it crashed, the new leader ends the incarnation at the last broadcast that it knows of. A serve node or a store's disk that
had heard more than that took it for a restore, and ended the epoch, so everybody refetched although nothing had been undone. The simulation's rule had been loosened to excuse this.
With the rule restored, and the refusal forced in every seed, 6 of 1,000 seeds failed.

| option | why not |
|---|---|
| The node starts afresh from the saved log. | A store would lose its history. If both copies of a shard were ahead, clients refetch after all, unless the saved log reaches back far enough. |
| The leader asks the nodes how far they got, before it ends the incarnation. | After a power cut, a store may come back later than the leader. |
| The incarnation ends early, and the next one begins late. | In between, nodes would accept the old incarnation's offsets, which a restore may have undone. |
| **The node proves its own history.** | It was the only one built. |

**The proof is the leader's own.** Each batch names the transaction before it. If that is the node's last transaction, with the same id and commit time, then the two histories
are one up to the node's mark. A store now saves its last transaction with its mark, so that it can ask this after a restart.

**The node has missed the catalog that began the new incarnation**, since that came with a transaction which it already had. A new kind of event would have needed handling
in the store, the engine and the hot copies. Instead [the follower](../crates/log/src/overrun.rs) gives the next transaction that catalog again, and holds back everything beyond the
node's mark until there is one. Its readers see an ordinary new incarnation, a little late.

**A node that is far ahead of a restored source** must still end the epoch at once, and not when the log has come back up to it. A timer would have made a slow stream look like a restore.
So each batch says where the source's log ended when its leader began, and only a node beyond that knows of a restore without waiting.

**What I missed.** The first version passed 1,000 seeds, and failed 3 of the next 9,000. In each, a reader had moved to the new incarnation, and then came upon a broadcast of the old leader,
from past that incarnation's end, that was still in its buffer. Such broadcasts are now passed over. If the saved log holds one, the epoch still ends.

**Counts.** With the refusal forced, seeds 0 to 9,999 then gave no violation, and 227 of them took the new path. The three planted bugs about restores are still caught. So is a new one,
`overrun-unproven`, which skips the proof. All of this is simulated: no real Postgres was made to refuse the walk with a node ahead.
