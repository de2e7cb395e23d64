# How do all series of a target get the same half?

Date: 2027-01-10. Status: current, but the proofs of a missed scrape and the fetching of a whole target [have been replaced](a-pair-keeps-its-pace.md).

**Problem.** Each series [chose its half](one-whole-half.md) by its own timestamps, and guessed its interval from them. So a reload mixed the halves ([T628](bugs/t628-a-healthy-pair-counts-twice-near-a-new-interval.md)), a node without a target's other series showed both sides of a changed label ([T730](bugs/t730-a-change-of-label-without-witnesses.md)), and a half that was late for some series had a rule compare two scrapes ([A12](bugs/a12-uneven-or-late-halves-of-a-pair.md)).

**The invariant.** Behind the watermark, all of a target's series have Prometheus's answer on one and the same half, which has missed no scrape in the window if either has not. `TestAllSeriesOfATargetAnswerAsOneWholeHalf` was written first. It plays 13 kinds of history on one node, on six and across a resharding, and compares an instant selector and three range functions with Prometheus's engine on each half. Rates are not in it, since they have [edges of their own](edges-of-a-pair.md) at a takeover. The tests of T628 compare those.

**What won.** Series that live through a window have the same timestamps as `up`, so they make its choice without reading it. Only a series that begins or ends reads `up`, from a peer if it must. Nothing new is stored.

## The plan that we did not build

The plan was to have `up` choose for every series. The intake would write a hidden copy of it to the target's second partition, and a series that lacked the chosen half's points would make its rules wait. We ruled it out by reading, and have no numbers for it.

| It needs | Trouble |
|---|---|
| A copy of `up` beside each series | Series that have their own `pod`, as those of kube-state-metrics do, lie in all partitions and not in two. Stored, imported and restored history has no copy. So the search for witnesses would have stayed |
| A series that is hidden | Every listing, limit, export, deletion, backup and resharding must know of it |
| A read of `up` for every target of every query | A panel has one series for each target, so it would read up to twice as much |
| Rules that wait for a series which lacks what `up` has | Prometheus spreads a scrape over many requests, so a stuck half nearly always stops in the middle of one. About half of its series would wait, which is just what a pair is run against |

## What each part gains

These are the steps of `count_over_time(x[2m])` at which a target was no whole half's, of 20,100 in 100 targets, on one node. The first column is from the oracle before it had `up` among the compared series.

| History | Before | After |
|---|---|---|
| Healthy, a label changes | 671 | 0 |
| From 15 s to 60 s | 4,191 | 0 |
| From 60 s to 15 s | 1,233 | 0 |
| A reload moves the scrapes | 839 | 0 |
| One half skips a scrape | 1,033 | 0 |
| A half returns beside a busy one | 1,304 | 0 |

We had not expected the first row, which is [U500](bugs/u500-a-changed-label-counts-twice-in-a-window.md). With 25 times the histories that CI plays, two of 5.2 million comparisons failed, both at one step after a change from 20 s to 5 s: `up` had one half and the other series the other.

### Reloads

The planned rule was that a half has a hole only where the other has two points in one of its gaps. It notices a dead half up to an interval later than the old rule, and a rate over two intervals is missing meanwhile. So the old rule still says which half is *surely* whole. But halves are joined, and a rate's edges are moved, only on proof of a missed scrape. That is `gaps.go`, which replaces `rhythm.go`.

The table counts the steps that were neither half's, in 40 pairs of steady series, so it shows this change alone. *In step* means that the slower scrapes are among the faster, as Prometheus's are.

| History | Counts, of 8,880 | Rates, of 9,400 to 13,300 |
|---|---|---|
| From 15 s to 60 s | 1,622 to 0 | 518 to 0 |
| The same, in step | 1,260 to 0 | 384 to 0 |
| From 15 s to 30 s | 798 to 0 | 129 to 1 |
| From 60 s to 15 s | 0 | 316 to 0 |
| From 20 s to 5 s | 0 | 317 to 0 |

What failed on the way:

| Try | Result |
|---|---|
| Proof is only a half that keeps its pace in the gap | Rates dipped in rolling restarts, where the half that takes over has just come. For a rate it is now proof too that no interval passed without a scrape |
| That interval may be one and a half | 36 steps from 15 s to 30 s stayed mixed, against 6 |
| No more than those two proofs | False pages over a minute went from 266 to 291, all where both halves miss scrapes at about one time. A half that goes on at its old times has now skipped |
| A takeover stands until the half has missed a second scrape | The counts of pages were exactly as before, but 14 and 29 rates were mixed again after the two slowdowns in step. The two begin with the same points, so one must give way |
| A count is joined as soon as the other half covers an open gap | From 15 s to 30 s it was 9 for 6 again |

We replayed the comparison of ba462cf1's parent, with its seven stories and three skews of the clock.

| | Pages that are due | False, before and after | Lost, before and after |
|---|---|---|---|
| 2,100 histories, seed 310 | 74,295 | 650 and 649 | 180 and 180 |
| 4,200 histories, seed 7 | 151,175 | 1,100 and 1,103 | 409 and 409 |

The pages that changed are where both halves are overdue at once. That is also how a slowdown begins, and the answer is now the preferred half's own. One thing got worse: where both halves have been away in a window, `count_over_time[20m]` is one short for half an interval after one misses another scrape. It was off at some step in 810 of 2,100 histories, against 597. `TestARuleLosesNoPageWhicheverHalfIsLate` with 25 seeds has the very counts of [its page](a-late-half.md).

### Series that begin or end

Such a series is given the successful scrapes of its `up`, its *lead*. The lead chooses a half as a steady series would, and the series takes its points of that half, even if there are none yet. It chooses by itself if the other half has it on both sides of a scrape that the chosen half stored nothing of, so a series that only one half sends is still shown.

An instant selector already had a half that [speaks for the target](one-half-speaks-for-a-target.md), but by another rule than a steady series' choice. They now share one. That took the mixed steps after a slowdown from 280 of 12,060 to none.

Rates do not follow the lead. They are most of all queries, and each series' rate is one half's anyway. They read `up` only to learn who has stamped uneven points. We first skipped that if the halves had a time in common anywhere, and a graph then differed from its steps.

### A node without `up`

A series that finds no `up` and under 16 other witnesses on its node is put off. After the first pass, one request fetches the `up` of all such targets from the partitions within four places in the tenant's order. A target that has none and is small is then fetched whole. The request is of a kind that every release serves, and the coordinator makes the same ones near a resharding. A node also no longer takes witnesses from a replica that is behind.

Letting the coordinator fetch them would have run each such query twice. Asking all partitions would have each node of a large tenant call every other.

### A half that is partly late

The nodes already compare each half with the outlook in an early pass. They now name a half that is late where a less preferred one has come further. The coordinator asks again, and every series drops what that half has sent beyond the watermark. It is a takeover at the watermark, for all series at once, and it needs no `up`.

On a real node, with one half's `x` stuck in a source of its own, `x != y` paged with the last release and not with this, and an alert that was due paged with both (one run each).

No page waits while one half is whole. If both are late, for different series, those that lack the other half's points wait. So does a pair whose other half has died in the five minutes before the watermark, while its namesake in another pair is late. And so does an `up` that the other half reports as 0. An early pass that meets a late half costs twice as much, within the share that early passes have.

### Exports

Each part of an export was one window, so two parts could choose different halves ([T1456](bugs/t1456-an-export-misses-a-pairs-scrape-at-a-seam.md)). Joining the halves in the command would need state across parts, which are resumed, and cut by series. An instant selector's points do not depend on the range, but can be a moment apart at a takeover, which a wrong clock turns into a reset. So a part now asks for the pair's *timeline*: the preferred half, and the other's points in its holes, each judged by its neighbours alone. The coordinator makes it from the halves, with an hour on either side, so an export of pairs reads them about three times over.

## Speed

These are the least and the most milliseconds of three runs, each on one core of a very busy machine, with old and new side by side and their cores changed each time. The first rows are `BenchmarkPairs`. In the others, `BenchmarkChangingTargets`, every one of 1,000 targets changes its label within the hour, and has no other selected series. That is the worst case, since `up` is read once for each target.

| | An hour's graph, before | After | One instant, before | After |
|---|---|---|---|---|
| A healthy pair's rate | 24–36 | 22–30 | 7.5–11 | 7.9–9.7 |
| Each half restarted | 123–147 | 85–120 | 8.3–11 | 8.5–11 |
| Both miss one in 30 | 230–237 | 183–203 | 15 | 11–13 |
| Stamped by the target | 99–111 | 98–109 | 17–20 | 18–20 |
| Changing, a rate | 41–50 | 33–38 | 3.8–6.1 | 3.8–5.7 |
| Changing, a selector | 251–260 | 251–273 | 19–22 | 17–20 |
| The same on six nodes | 263–362 | **375–497** | 19–29 | **29–41** |
| Changing, `avg_over_time` | 36–43 | **121–140** | 3.2–5.4 | **6.7–10** |
| The same on six nodes | 32–47 | **141–177** | 5.5–6.9 | **9.3–17** |

The aim was that nothing be slower, and the three rows in bold miss it. They are the answers that were wrong without `up`. Their profile is flat: the search, the read, and a choice at each step near the change. Our first version took 4.7 times as long as before on one node, and 9.5 times for a server without a partner. It also searched every healthy counter for resets, which cost a graph a fifth more.

`tidemark-lab verify --pairs --varied` kept every promise on five nodes with seed 301, and in the scenario `upgrade` from the last release with seed 302.

## An outside test

A tester who had written none of this replayed the comparison above, also with two fresh seeds. Each cell has the last release, the design as above, and the code as it is now.

| | False pages | Lost pages | Histories in which `count_over_time[20m]` is off |
|---|---|---|---|
| 2,100 histories, seed 310 | 650, 649, 649 | 180, 180, 180 | 597, 810, 616 |
| 4,200, seed 7 | 1,100, 1,103, 1,103 | 409, 409, 409 | 1,248, 1,641, 1,276 |
| 6,300, seed 11 | 1,663, 1,658, 1,658 | 638, 640, 640 | 1,833, 2,458, 1,889 |
| 6,300, seed 12 | 1,550, 1,555, 1,555 | 607, 611, 611 | 1,886, 2,446, 1,932 |

**Counts.** A half that has been away is never whole, so the other kept the window until its own hole was proven. It now gives way as soon as it is overdue, if the first is back at its pace. Our first version did that for any half, and the oracle failed beside a busy one, whose scrape was only late. Allowing 2% of jitter still failed with 25 times the histories. So the overdue half's last scrapes must be on time to a thousandth of the interval. What remains is [U511](bugs/u511-a-count-is-short-as-the-second-half-goes.md).

**Pages.** Over all four seeds there are 2 more false pages than in the last release, of 4,963, and 6 more lost ones, of 1,834. So the aim that neither count rises is missed. Each that we traced is a rate while both halves are overdue, which is [U510](bugs/u510-both-halves-are-overdue-at-once.md). The false pages below are for the first two seeds, where the last release has 1,750.

| Try | False pages | Why not |
|---|---|---|
| Join the halves until one has missed a second scrape | 1,752 | Over 30 rates after a slowdown were neither half's. Those that we read lay between the two halves' |
| Take the half that has come furthest, as it is | 1,745 | It can begin later than the preferred one, so a rise falls between two windows. `TestAllCountersOfATargetHaveTheSameEdgesThoughItRestarts` found that |
| The same, from its point before the range | 1,745 while that edge was handed to the kernel wrongly | With the edge right, rates after a slowdown were neither half's again |

**The two failures in 5.2 million.** Whether the halves scrape at different times was judged by the newest interval. After a change from 20 s to 5 s no earlier gap counted, so the series seemed to be stamped by their target, while `up` knew better. Each gap is now judged by the interval of its own time, and 25 times the histories pass on one node. The test is `TestATargetHasOneHalfJustAfterItSpeedsUp`.

**An unreadable `up`** is [U515](bugs/u515-an-unreadable-up-left-no-mark.md). We first left out only the damaged partition. Near a resharding the node then found the newer part of `up` in another, and was content with it.

The open cases of T730 were not tried.

## What is left

- A half's points that never come, or come behind the watermark, give way to the other half's series by series. The rest of the target cannot know without reading all its series. The plan had that limit too.
- A preferred half that returns may have forgotten its series, so for two scrapes a change of label goes by the other half, while steady series show its own values. Only one side of the change is shown. The oracle allows for that, and for one unnoticed scrape at a window's start beside a half with 2 s of jitter.
- A series without an `up` chooses its windows by itself. Reading 16 other witnesses over a whole graph would cost too much.
- If one sender has written all that a node selects, only series under five minutes old read `up`, so that a server without a partner pays little. A series that only the other half has can then have one more point at either end than it has beside its target's other series.
- If no replica can read `up` though the selected series can be read, as when only its block is lost, those series choose by themselves. The answer is marked, but a rule goes on. We first failed a rule's request for that, which would have stopped the rule for points that it does not ask for.
