# A catalog that nothing waits for

Date: 2027-01-01. Status: current, but the bound of 192 MiB, and all rules' text in every node's memory, [have been replaced](rules-on-the-shelf.md).

**Problem.** Nodes must agree on who is a member, where replicas are, and on tenants, rules and tokens. If writes and queries had to ask for that, one small group of nodes would
be the bottleneck of a thousand, and its loss would stop everything.

## A full copy on every node

The catalog is one more Raft group, on up to five nodes. Every node follows its changes, and keeps a whole copy in memory and on disk. No write, query or evaluation of an existing tenant
waits for it, and losing its majority stops only changes. This was settled with [the overall shape](shape.md), by argument, and no alternative was built.

**Leaders are not in it.** An election would then need two majorities, the partition's and the catalog's, and the loss of one node of six would be 85 changes of the catalog at the worst moment.
Instead a writer tries the preferred leader and learns from refusals, and [a reader needs no leader at all](leaderless-reads.md).

Nor are things that are large or change often. [Metric metadata](metadata.md) and the state of alerts live in the partitions.

**The price** is that every change goes to every node. With 400,000 rules a copy is 115 MB of JSON. When 1,000 nodes all saved one change at the same moment, dashboards' p99 was 1,387 ms, and
250 ms in a later run in which they took turns, among other changes. [What grows with the cluster](scale.md) has those runs.

## A copy may be behind

So "not in my copy" never means "does not exist". That has to be remembered for each thing in it.

| A node does not know | The tempting answer | Why it is wrong | What it does |
|---|---|---|---|
| A tenant, in a query | Empty, and complete | The tenant may be a second old, and have acknowledged points. | It asks the catalog, and marks the answer if it cannot. |
| A tenant, in a write | It has no rules yet, so hold nothing | It may be new only to this node. | [A slow look-up holds the watermark](unread-requests.md). |
| A token | 401 | The token may be new, and senders [drop their data on a 401](refusing.md). | It asks, and answers 503 if it cannot. |
| A tenant's new width | Read and write by the old one | A retry could be stored twice. | [The partitions turn it back](widening.md). |
| A rule group | List the others, as complete | The missing one may be firing. | It asks, and marks the answer if it cannot. This was found last, by reading (ebf7e99). |

## How large it may be

Seven tenants within their limits could make the catalog larger than the 256 MiB of a call, and then no node could join. Looking at memory found the same fault much sooner. A group was charged ten times its text, but only to the nodes that
may evaluate it, while every node holds it. Four nodes of 512 MiB with one replica took about 55 MB of comments, and then 560 to 683 MiB were resident.

| Option | Verdict |
|---|---|
| Send it in pieces | It travels in four ways: to a copy, to a newcomer, in an inquiry and as the log's snapshot. Each would need a second form, and memory would still be unbounded. |
| Have the node that takes a group check its own copy | No format changes, but groups that are posted at many nodes at once would all pass. |
| Have each entry carry the bound, and check it as it is applied | Built. It is exact, and a later release can choose another bound without changing a format. |

The bound is a sixteenth of the smallest node's memory, and 192 MiB at most. It is shared like all else: a tenant may hold what it leaves free. A tenant with under 4 KiB may also use a reserve of another eighth, so that a few large ones cannot stop a newcomer.
At first those 4 KiB were simply not counted. That was wrong: for 30,000 tenants they come to 117 MiB, which together with the room is more than a call.
The benchmark's 400,000 rules for Harborlight count as 145 MiB, so they fit, on nodes of 2.3 GiB or more. Many more would need the catalog to be sent in pieces after all. [Version 11 has more room](rules-on-the-shelf.md).
The same test now peaks at 268 to 431 MiB, much of which is garbage that the collector has no reason to hurry over.

Three places also multiplied the catalog. A node that could not catch up asked up to 16 others for theirs at once, a copy could fetch three at once, and each node that asked was sent an encoding of its own.
The first two now go one at a time, and those who ask together share one encoding. We found these by reading, and did not measure them.

## A change that arrives twice

A node that gets no answer to a change sends it again, and making a change twice has the effect of making it once. But the first attempt may still be on its way, and arrive after
a *later* change. It could then bring back a token that had been revoked.

- **Remember the IDs of changes.** That needs a bound, and an attempt can be later than any bound.
- **Compare a version for each object.** Deleted objects would have to leave tombstones.
- **One number for the whole catalog.** Each attempt carries the version that its sender had. After an unknown outcome, a node's next change raises a *fence*, and any attempt from before the fence is void.

Only the last was built (1bab3b6). Other nodes' changes that happen to cross a fence are void too, which costs them one more round trip. `TestAnAttemptThatWasGivenUpCannotUndoALaterChange` failed before it.
