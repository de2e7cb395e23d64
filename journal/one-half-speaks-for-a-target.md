# When does a pair's series begin and end?

Date: 2027-01-09. Status: current, but the rule for which half speaks [has been replaced](a-targets-half.md), and so has [the search for witnesses](siblings-by-their-times.md).

**Problem.** Halves were [chosen for each series apart](one-whole-half.md). A series began with either half's first point, and ended with the second half's stale marker. So between the two halves' scrapes, a changed label showed both series. Joins failed, and counts paged ([T201](bugs/t201-a-pair-shows-both-labels.md)).

A series' own points cannot settle it. A stale marker from one half is the same bytes whether the series has ended or that half's scrape has failed, and only the first may end the series. A first point is the same whether the other half is about to scrape or has been dead for a week.

**What won.** A series that begins or ends is told when each half has reached its target. From those times follows one half that *speaks* for the target at each moment. Its changes take effect at once. Another half's wait for it, and take effect by themselves if it stays silent about the series. Nothing looks ahead, so a rule sees what a later graph shows.

The times come from the target's other series, its *witnesses*: those with the same `job` and `instance`, in any partition that the node holds. It takes `up` if it has that, and otherwise 16 that have lived long. A series that neither begins nor ends needs none.

## The options

Only the last was built. The others fail by reasoning.

| | Why not |
|---|---|
| End a series at the first marker, if the other half's next point is a marker too | It looks ahead. A rule may not have that point yet, and cached steps would change. |
| Always trust the preferred half's marker | Each failed scrape of that half would make its series absent until the other's next. |
| Show a new series only from its second point | A lone server with a replica label would have a gap at each change, and would never show a series that it scraped once. |
| Let the coordinator fetch `up`, and send it to the nodes | Every query of pairs would take two rounds, and a graph would ship the `up` of every target. Senders can also leave `up` out. |
| Mark true ends at the intake | Prometheus spreads one scrape over many requests. |
| **Read witnesses on the node** | It needs no new format or message. |

## What the first version lacked

| It did | Found by | Now |
|---|---|---|
| Read witnesses by the half hour, and so missed a change just after one began | The test with a two-minute interval | Each period has five minutes more on both sides |
| Let a preferred half speak from its first scrape. That has no markers for what ended while it was away | Reasoning, and then a test in which halves come back | It speaks from its second |
| Let a half that returned just before the speaker's scrape take over | 2 of 12,000 random targets | The speaker must be a whole interval overdue |
| Had no witnesses near a resharding, where the coordinator chooses between halves | Reading, and then a test | The coordinator fetches the `up` of the targets that have a change, in one more round |

We also thought of ending a series at any scrape of the speaker that lacks it. But the speaker's `up` can arrive before its other points, so that would page for data that is only late. A series is ended only by a marker of its own.

## Speed

`BenchmarkChangingTargets` takes `sum(role)` of 1,000 targets. These are the least and the most milliseconds of three alternating runs, on four cores of a busy machine.

| | An hour's graph, before | After | One instant, before | After |
|---|---|---|---|---|
| A pair, no change | 4.9–8.2 | 5.2–6.4 | 4.0–5.5 | 3.0–4.3 |
| A pair, each target changes once in the hour | 13–16 | 121–142 | 5.0–5.2 | 22–40 |
| One half alone, no change | 1.5–2.6 | 6.9–11 | 1.5–2.5 | 4.2–4.6 |
| One half alone, each target changes | 3.0–5.2 | 76–88 | 1.5–1.9 | 15–17 |

So a series that begins or ends costs about 60 µs more, which is a search and a read. In sealed blocks it must cost more, which we did not measure. A half without a partner is now read as a pair of one. Range functions, and series without a replica label, pay nothing. [T830](bugs/t830-a-replica-label-slows-panels.md) has since moved most of that cost from each series to each target.

## What is left

- If the halves see different values in two scrapes running, as with a label that flaps faster than the interval, both series are shown. The points are those of halves that are configured to keep different series, and each of those must be shown.
- If the speaker alone stops sending a series, that is absent for up to two intervals, as it is for that server.
- An interval of over 135 s does not fit twice into the five minutes that a step may look back. Such targets are judged series by series. So are points that a target has stamped, since their times are not the scrapes'. And a node may have no witnesses. These are no limits, but the open bug [T730](bugs/t730-a-change-of-label-without-witnesses.md).
