# H20: a flood of connections holds every tenant's missing-data alerts while it lasts

Area: Late data

**This bug is fixed.** From cluster version 9 on, partitions [wait by sources](../waiting-by-sources.md). Rough time holds for three retry horizons at most, beside the time in which most requests fail. The rest of this page is about version 8 and before.

**It stayed open.**

## How it shows

In the simulation, one node reported a full accept queue with each heartbeat. A host died meanwhile, and had not paged five minutes later. The page of [H18](h18-a-full-accept-queue.md) had put the delay at about a horizon.

## The cause

Each report says that any sender may have been turned away. A series that falls silent then is awaited until the reports end, since its sender may be meeting the same queue at every try.

## The test

`TestAFloodOfConnectionsHoldsNoDeadHostsPage`, marked. It makes the report itself. We did not try how fast a real flood must be to keep the queue full.

## Why no rule on the node can mend it

The kernel drops the attempts that find no room, and keeps only their number. In one history a host has died. In the other it lives, and its attempts are among those dropped. The node sees the same in both, so it pages in both or in neither.
A page may be late but never false, so the fix of H18 stays. This is [X6](x6-handshake-flood-holds-all.md) without TLS, and has the same remedy: limit each client's rate of connections in front of the nodes.

## How it was attacked

A second reader ran the marked test, which still shows the bug, and agrees with the proof. They checked in the simulation that the hold ends: after six minutes of reports, the dead host paged 93 to 95 s after the last. One report a minute did not hold it for good, and it paged 65 to 118 s after its death.
The node reports a queue that is seven eighths full, though nothing is dropped until it is full. Asking the kernel for its drops would not help, since a flood can as well fill it. They too ran no real flood.
