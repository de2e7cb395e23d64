# How to delete from files that never change?

Date: 2027-01-01. Status: current. [Later fixes](the-bug-fixes.md) also have each call name its tenant's generation.

**Decision.** A deletion is a log entry that ends the open period and leaves a tombstone. Reads apply the tombstone to older data only, and the compactor rewrites the blocks that need it. Deleting a tenant is the same entry
with a selector that matches everything. Only this design was built. The others below were ruled out by argument.

## Later points must survive

A tombstone that is only a selector and a range hides whatever is written there afterwards, until it is purged, and then stops hiding it. Answers would depend on when the compactor ran.
Points carry no sequence number, and giving them one would cost bytes for ever to serve a rare call. But every head, file and block already belongs to a period, so ending the period puts each of them wholly before or after the deletion.
The price is one small block for each deletion, which the partition's other tenants share. That is why a tenant may have only 64 waiting.

## Who matches the selectors?

A user who deletes a cardinality explosion wants the room back, so series that have no point left must be forgotten, at the same entry on every replica. Matching while applying the entry is simplest, but a regular expression
over a million values would stall the loop that applies all partitions' entries, and again on each replay. So the leader matches first, with a deadline, and the entry lists serial numbers. Only the forgetting depends on that list.
Points are hidden by the selectors themselves, so a series that the leader missed is still deleted.

## A leader can go back to an older list

Without a bucket, a leader that cannot get a block publishes the list that it reads from, which may be from before the purge. A replica that had dropped its tombstone and adopted that list would show the points again.
So the list records how far it is purged, and a replica never adopts one that is behind its own. In one run of 30 seeds of the three-replica simulation a leader went back in this way 19 times. A test plays the case out, and fails without the check.

## A later tenant of the name

| Option | Verdict |
|---|---|
| A new number for the tenant in each shard | Every map from names to numbers, and the node's shared index, would need generations. A tombstone for everything does the same with no new mechanism. |
| A fresh layout for the later tenant | A node that was paused still has the old layout, and would acknowledge points into partitions that no query of the new tenant reads. Refusing them needs a generation in every batch and every read. |
| The later tenant inherits the layout | Kept. The partition of a point still never changes. The price is that the name cannot come back with fewer partitions. |

Two things would have leaked into the later tenant. Removing a rule group writes stale markers for its outputs, so the partition drops the rule state itself. Intakes remember for an hour which metadata they have stored,
so that memory is now by generation.

**Inheriting the layout was not enough.** We had reasoned that a node with an old catalog would simply write the later tenant's points. But that assumes that there is a later tenant. In a fault test, a tenant was deleted just before the power was cut,
and a node came back with the catalog that it had last saved. It acknowledged a write, and created no tenant, since it knew one. Every other node knew none, and gave empty answers as complete, until the next write made the name again and the point appeared.

| Option | Verdict |
|---|---|
| A node takes no writes until it has reached the catalog | It covers a restart, but not a pause or a cut link, and all writes would then need the catalog's majority. |
| Every batch carries its tenant's generation, and is checked as it is applied | It is exact, but changes the log's format. |
| The leader refuses a name that its partition has deleted, until its own catalog has a later tenant of the name | Kept (a064b88). It changes no format. The sender gets a 503, and its retry creates the tenant. |

The leader counts a deletion from the moment that it proposes it. A write that was admitted just before, and still waits to be proposed, can follow it in the log. So a write that overlaps the request to delete can still be left for the later tenant.
Once a later tenant exists, a node that has not heard that the old one's tokens are revoked writes into the later one.

## Measured

On three nodes with a bucket, deleting series took 5 ms and deleting a tenant 1.5 s, of which one second is a deliberate wait. A scan of every file for the deleted label values found none in the caches after 11 s, none in the bucket after 71 s, and none anywhere, write-ahead logs included, after 302 s.

## Deleting without pause

**Problem.** [The fault check's third cluster](checking-the-promises.md#cs-largest-tenants-still-wait-over-10-s) slowed down for as long as it ran. We reproduced that on one machine, with each node limited to two threads:

    tidemark-lab verify --seed 320412 --nodes 4 --scale 0.018 --series 91000 --speed 2 --varied --panels --delete \
        --bucket --block-duration 30s --items --faults none --duration 24m

The policy allows a window 48 blocks, but after 19 minutes each replica had 350, and a query of the whole run opened them all. Three things fed each other.

- Each deletion makes a block in each of its tenant's partitions, and a compactor takes one step a second for a partition.
- Purging came before merging, and took a step for each block with deleted points. Once that used all the steps, nothing was merged again, and each deletion had more blocks to rewrite than the last.
- The list called a deletion purged only when no block needed rewriting for *any* deletion. So tombstones piled up too, and every series that was read or sealed was matched against each.

**What changed.** Merging comes first, since there is an end to it, and a merge purges too. The blocks of one window that have deleted points are rewritten as one, which costs no more than rewriting each.
The window that has waited longest goes first, and every new list says how far all its blocks are purged. Reads and seals skip the tombstones that this covers. No format changed, and no constant was added.

| Minutes | Blocks on a node, before; after | Tombstones on a node | Processor seconds a minute, all nodes | MB of blocks written a minute |
|---|---|---|---|---|
| 2 to 4 | 1,009; 516 | 673; 634 | 82; 79 | 73; 66 |
| 7 to 9 | 2,062; 466 | 1,169; 933 | 100; 93 | 92; 83 |
| 12 to 14 | 3,061; 531 | 1,659; 921 | 133; 89 | 108; 105 |
| 17 to 19 | 3,977; 497 | 2,173; 911 | 167; 93 | 106; 125 |
| 22 to 24 | Stopped; 792 | Stopped; 900 | Stopped; 91 | Stopped; 138 |

That is one run of each, of 2e47e97 and of d156821, on a machine with a load average of 50 to 130. The old one had 137 `not-visible` in its 15th minute. The new one kept every promise, but its slowest query took 7.9 s.
A run without the skipping of tombstones went beside the old one, minute for minute. It kept every promise too, with 76 processor seconds a minute at first and up to 114 later, and a slowest query of 5.4 s.
The same load on d156821 with 46 faults of all kinds in 15 minutes also kept every promise.
So did seven minutes with each node pinned to two processors, ahead of the machine's other work, where the slowest query took 520 ms. That is too short for the old build to have failed.

**What still grows** is the last column. The checker deletes ranges from all over its run, and a deletion must rewrite every window that it touches. That is bounded only by the compactor, which builds on one core and one more for every eight.

**A run that showed nothing.** We also put all four nodes on two processors, which other work shared. That is a quarter of what the third cluster had. Both builds were overloaded from the first minute, with thousands of `not-visible` and `writes-stalled`, and we stopped them after three.
**The third cluster itself has not been run again.**

We did not build two other ideas. A partition without a matching series need not end its period, which would save seven blocks in eight here, but it would have to search the bucket before it answers. And purges could wait to be batched, at the price of a timer.

## Stored bytes

The quota could be checked by each partition against its share, or by the quota owner on each write. The first is wrong for a tenant that has been resharded, and the second puts a call on the path of every write for a number that moves in minutes.
The balancer already polls every tenant's usage, so it notes in the catalog who is full, and intakes read that from their own copy. A tenant can overshoot by what it writes before its next snapshot.
