# Placing standbys and colleagues in a fleet

## The problem

In [the first fleet run of the new path](fleet-on-the-new-path.md), 400,000 subscriptions had 2.05 million copies, and the serve nodes ran out of CPU. A subscription's clients arrive in all zones. Each zone served it on one node, and kept a standby on a second.

Rows have the same trouble in Kestrel's `screens`. Its users see 106 million rows, or about 27 GB for one cached copy. Users were hashed over their zone's nodes, so a team's rows were on most nodes.

## Standbys

| option | copies of a subscription | why not |
|---|--:|---|
| The second node of the edge's zone | 5.1, measured | |
| No standby | 2.6, which is half of that | A takeover then loads every view. |
| Edges ignore zones | 2 | Two thirds of the bytes would cross a zone, and each edge would have three times the busy links. It was not run. |
| **The node that another zone's edges would choose** | At most 3 | Chosen. |

An edge needs no knowledge of the other zones for that. The node with the highest score outside its own zone is the first choice of whichever zone it is in. A far region would have been given standbys too, so an edge leaves out the zones whose stores are 15 ms further away than the nearest.

The next runs had 3.5 to 4.0 copies. We take the excess over 3 to be subscriptions that linger after a move, and edges that weigh the nodes differently.

The price is a second move. After a serve node is lost, its clients are served from another zone, and then come back to their own.

## Colleagues

A model of Kestrel's teams, with 60,000 users, gave these mean copies of a row. It leaves out the three very large teams, whose rows are on every node.

| nodes | by user | by the team with the least hash | by the largest team | **by the oldest team** |
|---|--:|--:|--:|--:|
| 2, in one zone | 1.9 | 1.4 | 1.4 | 1.2 |
| 3 in each of 3 zones | 4.9 | 3.5 | 3.5 | **3.1** |
| 10 in each of 3 zones | 7.3 | 4.1 | 3.7 | **3.5** |
| 9, with zones ignored | 4.5 | 1.9 | 1.8 | 1.5 |

The oldest team is the least value of the shape's innermost subquery. It does best here partly because everybody in Kestrel has a first team. With random identifiers it is the second column.

| who finds the key | |
|---|---|
| A claim that the file of shapes names | It is no default, and tokens seldom list teams. A shape such as `org_id = $1` needs no such setting, since its own key is used. |
| The first node, which serves the user and then redirects | It would have cached the user's rows by then. |
| The edge, by reading the store | Each connection would cost a read, and edges would have to plan. |
| **The node that the user's hash chooses, when the edge asks it** | Chosen. It reads one group for each user in an hour, and a connection waits one more round trip. |

That node sees a fair sample of the users, so it also counts how many have each value. A value with over an eighth of a node's share is passed over for the user's next.

**Keys are used only across zones.** In one zone the standby's node would have almost none of a team's rows, where with two nodes it now has nine tenths, and a takeover would have to read them all. So one machine gains nothing from this.

Only channels are placed by key. A user's requests over HTTP may therefore reach another node than their channels do, and each of the two counts its own budget for that user.
