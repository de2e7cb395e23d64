# When has a half of a pair missed a scrape?

Date: 2027-01-10. Status: current, but the bound of 256 siblings [has been replaced](siblings-by-their-times.md).

**Problem.** [The fix for reloads](a-targets-half.md#reloads) joined halves only on proof of a missed scrape, and had grown five kinds of proof, in two strengths. It still did worse than the last release where both halves falter: [U510](bugs/u510-both-halves-are-overdue-at-once.md) and [U511](bugs/u511-a-count-is-short-as-the-second-half-goes.md). And a changed label could still be shown twice: [T730](bugs/t730-a-change-of-label-without-witnesses.md).

**The invariant.** A window has what one sender could have stored, had it made some of the scrapes that the halves made: one whole half's points if there is one, and otherwise one point for each interval in which either scraped. Where a missed scrape and a longer interval have left the same points, it is one real half's.

**What won.** One question replaces the proofs: *has any half kept the pair's pace since this gap began?* If so the gap is a hole. After a slowdown the half that was reloaded last never has one, so the window is that half's. A half's first point after a long gap says nothing yet, and has the benefit of the doubt until its next is due. For a count that takes an absence of over 45 s, since a join adds a point.

## Why the counts are in the thousands

We replayed the comparison of ba462cf1's parent on 9bd76629, with 2,100 histories and seed 310, and split its figures.

| Of 74,295 pages that are due | False | Of those, `for` is one interval short of the range | Any other `for` | Lost |
|---|---|---|---|---|
| A third healthy server | 397 | 94 | 303 | 510 |
| The pair | 650 | 440 | 210 | 180 |
| The pair, while both halves are healthy | 0 | 0 | 0 | 0 |

So most of them are the measure's floor. The histories put a marginal incident at each takeover, and any server that scrapes at other moments disagrees about those. The pair's whole excess over that server is the rule whose `for` ends exactly as a burst leaves its range, which is [Q49](bugs/q49-a-pair-shows-a-burst-for-longer.md#why-no-fix-is-possible-for-all-of-it). We had hoped that another design would halve the false pages, and found none that the proof there leaves open.

The wrong counts were another matter: nine in ten had one cause, which had a fix. A window that begins in one half and ends in another can have both edges near a scrape, or both far from one, and then has 81 or 79 points for 80. `keepCount` drops or adds one point at the cut, for the functions that add points up. What remains is mostly scrapes that both halves have missed.

## Results

Each cell has 9bd76629, the design with five proofs, and this one. We chose between our own variants on seeds 1 to 3 and 310.

| | False pages | Lost pages | Histories in which `count_over_time[20m]` is off |
|---|---|---|---|
| 18,900 histories, seeds 310, 7, 11 and 12 | 4,963, 4,965, **4,938** | 1,834, 1,840, **1,831** | 5,564, 5,713, **575** |
| 6,300, fresh seed 4101 | 1,698, not run, **1,676** | 644, not run, **603** | 1,862, not run, **242** |
| 6,300, fresh seed 4102 | 1,576, not run, **1,556** | 623, not run, **616** | 1,860, not run, **206** |
| 6,300, fresh seed 4103 | 1,712, not run, **1,701** | 681, not run, **671** | 1,813, not run, **197** |

No seed has a count above the last release's. The gain in pages is about 1%, all in the story whose halves both miss scrapes. These are 5,400 such histories, on seeds 1 to 3:

| | False | Lost |
|---|---|---|
| 9bd76629 | 1,389 | 272 |
| The one question | 1,382 | 272 |
| And a half that only looks whole, since both have a hole at the window's start, is joined | 1,328 | 228 |

We found the last row by accident, and lost it again while mending a test with a two-hour interval.

What failed on the way:

| Try | Result |
|---|---|
| A half that returns always keeps the pace | After a slowdown, counts of 6 for 4 |
| `changes` gives it the same benefit as a rate | After a slowdown, up to two more than either half |
| While all halves are overdue, a rate takes the one that has come furthest | In 4 steps it lay between the halves' own. It now keeps the preferred half's points, and moves only the edge |

## A change of label

A series' *siblings* are its target's other series of the same metric. The one that it replaces is among them, so they are the least that it must know of.

- They are the last resort for a series without `up`, in place of the whole target. So the target may be large or have no `instance`, and they are sought in all partitions.
- Near a takeover they show whether one of them is *owed*. Then all hold still until it has been shown, and one that this hides is owed in its turn.
- A slow target needed no longer history, as we had thought. Each of its successful scrapes speaks at once, which takes none. So does a marker that ends a series with the target's own stamps.

The coordinator had a search of its own for reads near a resharding. It now uses the nodes'.

We ruled these out by reasoning, and have no numbers for them:

| Design | Why not |
|---|---|
| An instant selector shows the newest scrape of either half | It needs no speaker, and ends T730 whole. But a healthy pair would then answer as neither server, a recorded sum of counters would fall with a wrong clock, and both halves would always be read |
| A step waits for the preferred half's next scrape | It would end the late start at a takeover. But every rule that meets a new series, and every cached step, would have to wait for points after its own time, by up to an interval, also in health |
| Put off all changes after a takeover | A later scrape is then shown for less than an interval, unless the delay never ends |
| Owe a series that began late its lost interval | That makes its successor late, so it only moves the fault |

**What is left** of T730 is that late start, and a metric with over 256 series in one target, whose siblings cost too much to fetch. [That has since been mended](siblings-by-their-times.md).
