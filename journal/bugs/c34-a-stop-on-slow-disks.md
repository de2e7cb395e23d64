# C34: on very slow disks, a rolling restart refuses writes

Area: Checking the fixes

**This bug is open.** It breaks G17. No point is lost, and no answer is wrong.

## Known issue

While every node's disk takes over 0.8 s for each sync, handing over a stopping node's partitions can take over 8 s, so writes get 503 during a rolling restart. Nothing is lost. Restart nodes while their disks are quick.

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

We then fitted all three times to the measured time of a sync, and kept that. A stopping leader allows four syncs for its handover, unless the successor is stopping too. The stop waits up to 7 s while a handover is under way.
And once an election has begun, a voter allows two more syncs before it begins another. Without the last, a voter whose vote was still on its way to the disk campaigned itself.

These are the seconds from the stop until a write is stored, in 100 runs of the test each, on simulated time:

| Each sync | Before: median and worst | Now |
|---|---|---|
| 0.5 s | 4.0, 4.5 | 4.0, 4.5 |
| 0.7 s | 6.3, 6.3 | 6.3, 6.3 |
| 1 s | 8.0, 16.0 | 9.0, 9.0 |
| 1.3 s | 13.0, 31.3 | 11.7, 11.7 |

So the failed handovers and the repeated elections are gone, and **the refusals are not.** We had taken the timeouts for the whole cause. But a handover that goes perfectly is five syncs in a row: the write in flight, the successor's vote,
a voter's, the new leader's first entry, and the write that waited. Each waits for the sync that is already under way, which makes nine or ten. The median at 1 s got worse, since a leader that gave up early sometimes saved a sync.
The runs with real nodes above were not repeated.

| What would shorten the chain | Why it was not built |
|---|---|
| Asking for votes while the candidate's own is being synced | A candidate could win a term, crash, and campaign in it again. It saves two syncs, which is too few at 1.3 s. |
| Taking writes before the new leader has applied its first entry | It needs the applied state to name series. It saves two more. |
| Beginning a sync while another is under way | It would halve the chain, and is the likeliest fix. The log and its check for old disks assume one write at a time. |

## The tests

`TestAStopOnSlowDisksDelaysNoWriteUntilItIsRefused` in `multiraft` is marked as expected to fail. With syncs of 1.3 s, the next write is stored over 9 s after the stop began. `TestAStopOnSlowDisksCostsAWriteAtMostTenSyncs` asserts the bound.

`TestARollingRestartGoesUnnoticed` is unchanged, since it was right. It can fail again on a machine whose disk is that slow.
