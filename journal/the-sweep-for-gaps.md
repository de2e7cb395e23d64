# Can overdue series take the place of following every sender?

Date: 2027-01-10. Status: undone in 7542a511. [A later page](following-senders-cheaply.md) says why.

Area: Late data

**Problem.** The watermark believes a silence unless it has guessed a reason not to, and so follows every source all the time. The plan is to find the missing points first, and ask about their sender only then.
That had been played only in a model, which knew each series' interval and had no partitions, deltas, pairs, irregular series or recording rules.

So the new judge now runs beside the old one, and decides nothing. `tidemark_gap_disagreements_total` counts where they differ for 45 s on whether a tenant has a silent sender in a partition.

## How it works

Every 6 s each leader sweeps its shards (`shard/sweep.go`). It learns a series' step from the times of its writes: the second longest recent pause. A series is overdue a lateness after its next point was due.
A gap is believed once its sender has written a later point after that. Otherwise the leader asks the tenant's other partitions (`heartbeat/gaps`), and the overdue series' labels say whether they are one host's.

Senders still have the names that the intakes give them. Holes behind a newer point, excuses and confirmation are no part of this. The sweep rests while its node is overloaded, and starts afresh after that or an election.

## What the model lacked

Each has a test on real shards, in `heartbeat/gaps`.

| Case | What it needs, or shows |
|---|---|
| Several partitions | One partition may have one of a cut site's hosts, or none of its witnesses. So there is no verdict until all have answered, and the test of labels works on sums that can be merged |
| Recording rules | Their series are neither missed nor witnesses. Otherwise a rule that goes on would vouch for a cut site |
| Deltas | One sender's are swept like any series. A shared one is only a witness, so **a source of only shared deltas is never silent.** Today it is awaited |
| Pairs | Halves in one source vouch for each other. A half in a source of its own is called silent, though the other has every point |
| Irregular series | With points at random, 20 s apart on average, a healthy sender of 2, 3 or 10 hosts was silent in 9, 5 and 3 of 1,200 sweeps. The longest was 36 s, well short of a notice |
| A sender that is always slow | By timestamps alone its series would always be overdue, with no witness. So a series is overdue only once its *write* is too |
| A new leader | It knows no steps, and takes 62 s. It finds a silence that had begun, but a series with a longer step looks overdue once |

## The disagreements

    go test ./test/sim/alerts -v -run 'TestCutSources|TestFleets' -sweep -replay 0 -seeds 600 -scenarios mixed

**The sweep never called a sender silent that the watermark did not await, and never missed a silent source.** Every disagreement was a wait for series that were lost with nodes, whose gaps the sweep had believed.

| Story | Disagreements | What had happened | Who was right |
|---|---|---|---|
| `TestCutSources`, 60 seeds | 7 | A zone was split off with its nodes and hosts, which had no source of their own. The other zones' hosts were their witnesses | **The watermark.** The hosts were alive, and the sweep alone would page |
| `rack-lost`, 1 seed | 4 | A node and a third of the hosts lost power | The sweep, by luck. It is the twin of the row above |
| `mixed`, 60 seeds | 1 | A wait for lost nodes still stood while some hosts were dead | The sweep, likewise |
| The other 23 scenarios of `TestFleets`, 1 seed each | 0 | | |

Most of those 23 ran only with an earlier draft, which swept every 3 s and counted from 30 s on. Two runs of `mixed` with drafts had two disagreements each, of the same kind. In one, a live host had points waiting, so the watermark was right.

So witnesses cannot replace the wait for lost nodes. It must stay, as an excuse that outranks them. The simulation has no deltas, pairs or irregular series, so it says nothing about those.

## What it costs

`BenchmarkSweep` has 2.2 million series, and sweeps every 3 s between scrapes: 2.3 to 3.9 ns for each series and sweep, on busy cores. It reads two bytes of each series, and the record only if those have changed. Its memory is 12 bytes for each series that a node leads.

That flattered it. These are shares of a real node's profile over 30 s, on a busy machine. A sample is 0.08%.

    tidemark-lab bench --probes --scale 0.5 --nodes 3 --qps 25 --rules 6000 --fill 2m --range 2m --warmup 40s --duration 60s --profiles DIR

| | Sweeping | Answering other leaders |
|---|---|---|
| Every 3 s, reading each changed record (one run) | 1.0% | 0.1% |
| The same, but one record for a run of series that changed alike | 0.75, 0.58, 0.75% | 0.17, 1.08, 0% |
| Every 6 s | 0.44, 0.30, 0.52% | 0, 0, 0.61% |
| The same, with labels read later, as it is now (one run) | 0.43% | 0% |

We had guessed that answering would be free. It was not, because a dead host of a large tenant had its labels looked up in the instant before its witness came. Labels are now read only for a sender that has had no witness for two sweeps.
The shortcut for runs gained nothing that `BenchmarkSweep` could show. To decide anything, the sweep would have to run every 3 s again, and should then keep each page's earliest due time.
