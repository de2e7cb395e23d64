# A node's death and return

Date: 2027-01-08. Status: current.

**Problem.** At a sixth of Harborlight, write p99 rose from 180 ms to between 785 and 981 when a node was killed, and was 398 to 818 as it returned.

## The death

Followers waited for an election timeout of 1.2 s, so the dead node's partitions took no write for 1.65 s. That wait is long because silence proves little.
But each node already keeps a *lifeline* to its peers, which the peer's kernel closes in good order when the process ends.

| Choice | Verdict |
|---|---|
| A shorter timeout | Not built. A node that is short of processor time would lose its groups for a pause, and [that feeds an overload](calm-in-trouble.md). |
| Electing when the log's own connection fails | Not built. A reset or a change of path would depose a live leader. |
| **Electing when the lifeline closes, and one more call then fails** | Kept. The call tells an ended process from one that has dropped a key. |

**Invariant.** The news only moves timers forward, and raft's safety rests on no timer. Wrong news costs at most an election, and at one node nothing, since the other follower still ignores its pre-vote.
`TestSimulationWithNewsOfDeaths` tells it late, unevenly and wrongly. Three races would each have cost 300 ms or more:

- The dead node's last batches arrive after the news, and would restart the timers. They are dropped for three ticks.
- One follower hears first, and the other ignores its pre-vote. That request is kept, and answered when the news comes.
- The first in line lacks the last entry. The other then campaigns at once.

A machine that loses power or its network closes nothing, and still costs the timeout.

**Retries.** After two tries, a forwarder waited for its next flush, and a new leader refuses the first write while it asks for its inheritance. So an election of a few milliseconds still cost two or three flushes.
Twelve more tries now come 10 ms apart, with one timer for all partitions. We checked that on simulated time, and did not measure it by itself under load.

**A stall that was not the log's.** Writes still stood for 500 to 900 ms about four seconds after the death. We guessed at the collector, and then at a large query.
A profile cut into seconds showed `Shard.CountRunning`: once the intake is declared lost, every replica walks all its series inside `Apply`. The same walk came at the top of *every* minute, in health too, which had been in our traces all along.
It now takes each run of series that were written alike in one step, with the same results.

## The return

**Invariants.** A follower always gains on its leaders. One that its group needs for a majority is not paced, and neither is the catalog.

| What hurt | Now |
|---|---|
| Leaders sent old entries as fast as they could read them | Each sends twice what its own node logs, and 4 MiB a second more, or 64 if it has time to spare. |
| Snapshots came at 128 MiB a second | They come at a quarter of that from a busy node. |
| The node replayed its own log on all its cores, since only a replica that knows of a leader was paced | It is paced in its first 1.5 s too. After a full stop that can cost as long. |
| It got each group back as soon as that one was current, while hundreds still replayed | A bit of its health says that it is catching up, and it gets none until that clears, or for two minutes. The last release ignores the bit. |

## A slow node

A starved node gave groups only to a peer whose ticks were under 3 ms late, and not at all while most of its peers were busy. On busy cores it therefore kept them, and with [sets of three](replica-sets.md) one busy peer is enough for that.
Health has only two steps, but round trips include the waits for a processor. So a starved node now also sheds to a peer that is not starved, and whose round trips are under a third of its own. The budget and the cool-down still apply.

## Measurements

Six nodes shared four cores with the benchmark, on a busy machine, unless a row says otherwise. They had no rules and 40 small panels a second. No answer was wrong. Figures are write p99 in ms.

| Change | Load | Without | With |
|---|---|---|---|
| Electing at once | 135,000 points a second, the 10 s after the death, one run | 1,040 | 196 |
| 3650af9d to cd2f843f, which has that and other work | The stand-in on a quiet machine, a node dead | 904, 795, 872 | 82, 82, 83 |
| All four changes of the return | 280,000 points a second, the 12 s after an absence of 25 s. In health it is 96 to 108 | 140, 180, 161 | 144, 117, 135 |
| The same, dashboard p99 | In health it is 20 to 36 | 33, 53, 52 | 46, 40, 36 |
| Shedding among busy peers, with the other changes of that half hour | 135,000 points a second, `slow`, one run | 163 | 101 |

So pacing gains little at this size, where a node catches up in under three seconds either way. An earlier pair on fuller cores had 340 without and 331 with the first, second and fourth change, which is how we found the third.
The four were not measured apart, nor after a long absence, and the pace of snapshots only on simulated time.
