# C34: on very slow disks, a rolling restart refuses writes

Area: Checking the fixes

**This bug is open.** It breaks G17. No point is lost, and no answer is wrong.

## Known issue

While every node's disk takes half a second or more for each sync, a node that is stopped can leave its partitions without a leader for over 8 s, so writes get 503 during a rolling restart. Nothing is lost. Restart nodes while their disks are quick.

## How it shows

`TestARollingRestartGoesUnnoticed` once had a write refused, because partition 8 had no leader in time. The restart took 25 s, no node logged a warning, and other work had saturated the disk.

We stopped and started one of three real nodes under writes, with these faults. The slower syncs needed a build with another delay in the fault endpoint. All runs had the fix of [L84](l84-a-late-handover-is-repeated.md), so this is another bug.

| The disks | Runs with a refused write | Note |
|---|---|---|
| All take 0.2 s for a sync | 0 of 1 | The slowest write took 1.2 s |
| All take 0.5 s | 2 of 4 | No warning |
| All take 0.7 s | 1 of 4 | No warning |
| All take 1 s | 4 of 4 | No warning |
| All take 1.3 s | 4 of 4 | No warning. The first restart took 21 s, and partition 8 was among those refused |
| All stall for 1, 3 or 6 s | 0 of 3 | |
| One stalls for 3 or 20 s | 0 of 3 | |
| All stall for 20 s | 2 of 2 | Each node warns, unlike in the first case |

So the first case looks like syncs of about a second. A disk counts as stalled only after 1.5 s.

## The cause

A handover must finish the proposals in flight, and then the successor and a voter must each sync a vote. The leader gives it up after a second, and tries again only after three more. A stopping node waits three seconds in all.
With such syncs it therefore leaves without a successor, or is deposed by one that lacks its latest entries. The election that follows needs the same slow syncs, and may take several terms. An intake refuses a write after 8 s.

## What we tried

We let a stopping leader wait four seconds for its handover. With syncs of 0.5 to 1.3 s, writes were then refused in 4 runs of 12, against 8 of 12 beside them: in none at 0.5 or 0.7 s, in one of three at 1 s, and in all three at 1.3 s.

We did not keep it. It does not help at the speed that resembles the first case most. And a leader whose successor is stopping too would hold every proposal until its own end. By reading, that includes the usage that it saves when a whole cluster stops. We did not test that.
A full fix probably has to fit the times of handovers, of elections and of the stop to the measured time of a sync.

## The tests

`TestAStopOnSlowDisksDelaysNoWriteUntilItIsRefused` in `multiraft` is marked as expected to fail. With syncs of 1.3 s, the next write is stored 9 s or more after the stop began. Elections have a random part, so the mark allows it to pass.

`TestARollingRestartGoesUnnoticed` is unchanged, since it was right. It can fail again on a machine whose disk is that slow.
