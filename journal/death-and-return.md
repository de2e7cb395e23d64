# A node's death and return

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
