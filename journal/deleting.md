# How to delete from files that never change?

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

## Measured

On three nodes with a bucket, deleting series took 5 ms and deleting a tenant 1.5 s, of which one second is a deliberate wait. A scan of every file for the deleted label values found none in the caches after 11 s, none in the bucket after 71 s, and none anywhere, write-ahead logs included, after 302 s.

## Stored bytes

The quota could be checked by each partition against its share, or by the quota owner on each write. The first is wrong for a tenant that has been resharded, and the second puts a call on the path of every write for a number that moves in minutes.
The balancer already polls every tenant's usage, so it notes in the catalog who is full, and intakes read that from their own copy. A tenant can overshoot by what it writes before its next snapshot.
