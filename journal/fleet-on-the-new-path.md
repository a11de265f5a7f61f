# The fleet on the new path

[The new path](new-path.md) had run only on one machine. [The release before it](results/fleet.md#at-4bf6f264) missed 2 s with 1.5 million clients.

## The first question

**Does the standard mix pass with 1.5 million clients, in three zones, with no affinity and default flags?** One machine holds a tenth of those clients, with two serve nodes and a dozen edges. It cannot show these:

- What 144 edges and nine serve nodes cost each other. Each pair has a link, and a busy link is written every 2 ms, so the packets follow the number of pairs.
- How many copies of each subscription there are, when its clients arrive in all three zones and each has a standby.
- Whether work leaves a machine that loses much of its time to its host.

A process may open 20,000 files, and the clients of a lost zone must fit in the other two. So the smallest fleet has 144 edges.

## The second question

The first run failed, with its serve nodes out of CPU and 5.1 copies of each subscription. Standbys are now in another zone, nodes start fewer workers, and links no longer use HTTP/2. **Does the same load now keep up, and if not, what fills the serve nodes?** The copies and the links between 144 edges and the serve nodes exist only at this size.

## The third and fourth questions

The second run kept up, but was seconds late. Its edges' machines had little CPU to spare, and one serve machine lost two fifths of its time. **With more room, and late nodes dropping what their clients have left, is the load on time? Does it hold through the loss of a machine and of a zone, and through a deployment?**

**And does a quarter of the fleet's `screens` keep up in three zones?** That is 375,000 connections, or two and a half times what one machine is asked to hold. It is the smallest run that shows how many copies of the rows there are, and whether cores for each client match one machine's.
