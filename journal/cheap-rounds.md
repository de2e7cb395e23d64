# Cheaper rounds of the log

Date: 2027-01-08. Status: current.

**Problem.** A write's latency is mostly its wait for the intake's flush, and flushing sooner cost too much: each round takes messages, syncs and wake-ups on every node. An idle node used 0.06 of a core.
[Placing replicas in sets](replica-sets.md) cuts the messages. This page has the rest. Figures are from a shared machine, so trust the counts.

## Keeping messages from raft

We kept etcd's raft, and show it less. **Invariant:** a shortcut sends what raft would have sent, or is to raft like a lost message. No message or record has changed.

- `HasReady` allocates, so it is called only after an input.
- A heartbeat to followers that have every entry is sent, answered and counted without raft.
- A follower's raft hears of the commit index once in a tick, and not with each append.
- All groups beat on the same tick, so a peer gets three batches a second and not ten.

| Six nodes and 512 groups, without disk or network | Allocations | Time in three alternate runs, ms |
|---|---|---|
| A round, before | 88,490 | 18.0, 19.0, 20.1 |
| After | 73,170 | 17.7, 15.2, 19.1 |
| An idle tick, before | 7,260 | 0.96, 1.07, 1.05 |
| After | 70 | 0.35, 0.24, 0.31 |

In an earlier three, on busier cores, the round took 7.6 to 10.5 ms before and 12.0 to 17.7 after. So its time is within the noise.

## A fault test that had passed by its phase

Beating on one tick made `TestAVolumeSavedWhileANodeWasAwayLosesNothing` fail a third of the time. It requires that a volume shows a peer's absence after three seconds.
A step of the witness clock waits for four timers of half a second before its report is on that volume, so this depended on their phases. The old code failed too, at 3 of 60 phases that the test did not try.

| Choice | Of 60 phases, those that fork after 2.9 s | After 3 s |
|---|---|---|
| Before | 2 to 9 | 3 |
| Saving the deciding report at once | 2 to 4 | 0 |
| **Saving and reporting at every tick, for 1.6 s, once a peer's reports have stood still for as long** | 0 | 0 |

The other side is a power cut that takes the nodes within a second, after which they must go on. That passed at all 60 phases, before and after. The test is unchanged, and a new one tries 15 phases.

## An idle node

We expected the aligned heartbeats to halve an idle node's messages, and they changed nothing: 70 a second before and after. Counting frames by method showed why.
Each leader looks for blocks to compact every 10 s, and confirmed the catalog each time, so the catalog's log served 51 read barriers a second for nothing. A compaction with nothing to seal, purge, expire or merge now skips that, and goes on as one that may drop no point.
The usage meter woke 17 times a second, and now wakes once. A few polling loops share their wake-ups through `clock.Poll`.

| Six idle nodes, the three clusters side by side | Cores a node | Context switches a second |
|---|---|---|
| 3650af9d | 0.059, 0.061, 0.066 | 1,410 to 1,450 |
| **With sets and all of this page** | **0.038, 0.038, 0.043** | 740 to 780 |
| Also with the log's tick on that grid, which was one line and is not kept | 0.036, 0.038, 0.037 | 640 to 740 |

Sets alone gave 0.055 to 0.047 in one run. The aim of 0.02 is missed: every group still commits a watermark entry each second, and over a third of the rest is Go's runtime waking and going back to sleep.

## What is left

At 72 flushes a second the profile is flat. The log's loop takes 14% of a node, applying 10%, writing and syncing 9%, calls between nodes 13%, and Go's scheduler and monitor thread 17%.

| Idea | Why it was not built |
|---|---|
| Overwriting zeroed segments, with `fdatasync` | In a probe, a sync of 12 KB fell from 404 to 202 µs at the median, and from 185 to 98 µs of processor time, with about the same p99. That is 4% of a node, for twice the bytes written or a new rule for torn tails. `fdatasync` on appends gained nothing. |
| A leader's own entries wait for a follower's sync | It saves one sync in three at most, and a commit would wait for the slower follower. |
| Sending each round to only one follower | Reads would lose a replica to choose from. |
| A longer timer slack for Go's monitor thread, which is 15 to 20% of an idle node | Setting it for another thread needs a privilege. |
| Putting the rules' and the compactor's timers on the common grid too | Under load, all nodes would do that work at the moment of a flush. |
