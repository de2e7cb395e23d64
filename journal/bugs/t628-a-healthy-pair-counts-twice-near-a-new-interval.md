# T628: after a change of `scrape_interval`, a healthy pair's windows have points of both halves

Area: Queries, the UI and the commands

## What was wrong

For three scrapes after `scrape_interval` is made longer, a healthy pair's windows can have points of both halves. So they can until the second scrape after a zero at a counter's start time. A rate near any change of interval, or near a reload that moves a half's scrapes, can have an edge of each half, and be up to three tenths too low.

## How it showed

An outside test of clients and connectors found it. Shown: 3 of 3 runs on real processes; the control, with an unchanged reload, passed 1 of 1.

Both halves of a real pair are reloaded at one moment, from 20 s to 5 s. Neither misses a scrape. For 13 to 15 of 20 targets, `sum_over_time(up[2m])` and `changes(requests_total[2m])` are then higher than on either server, such as 10 for 8 and 7.

With made-up points (one run each, the tester's checker), any one short gap did the same:

| History | Worst difference from both halves |
|---|---|
| Between 60 s and 15 s | A count of 4 for 2 |
| One half's scrapes move to another offset | A count of 12 for 8; a steady `rate(x[1m])` of 0.84 for 1 |
| A zero at the counter's start time, as `created-timestamp-zero-ingestion` writes | A count of 5 for 3. With clocks 2 s apart, 2 `resets` for 0 |

The limits of a pair name only halves with different intervals, and an uneven half just as the other returns.

## The cause

`ref.spacing` took the shortest gap near a point for the interval. Beside one short gap, ordinary gaps were holes, so no half was whole, and `join` alternated between them.

The broken rule: a half that has missed no scrape is whole.

## The fix

`pair/rhythm.go` judges a gap by the half's *rhythm*: three like gaps in a row, on either side, and of those the slower. The gap after a counter's starting zero shows no interval. These are the steps, of 3,240 in 40 pairs, at which `count_over_time(x[2m])` was neither half's, in one run each:

| History | Before | After |
|---|---|---|
| From 60 s to 15 s | 378 | 0 |
| From 20 s to 5 s | 686 | 0 |
| One half's scrapes move, or both | 153, 299 | 0 |
| A zero at the start | 756 | 25, all in the first 30 s |
| From 15 s to 60 s | 765 | 736, all in the first four minutes |

The median of the four gaps near a point fails for the first point after a change. Our first version also hid a point of a target that stamps its own, whose three gaps were alike by chance. So at an edge where both halves have the very same timestamp, the shortest gap still counts.

## Undone for rates

In commit 4ef192d1 rates went by the rhythm too. An outside test of the fixes saw that `rate(x[30s])` was then sometimes missing when both halves skip alternate scrapes. No release had that. Three skips pass for a slow rhythm, so a window kept to a half with one point though the other had two again.

We compared 338,655 steps of 720 pairs that skip one, two or three scrapes in a row with the answers that know no rhythm, in one run each:

| A rate goes by | Steps that are missing | Steps that are over 10% further off |
|---|---|---|
| Any rhythm | 844 | 1,302 |
| A rhythm that is no whole multiple of the shortest gap | 43 | 0 |
| No rhythm | 0 | 0 |

The second also mixed the halves when a move happened to divide the interval. So `rate`, `increase`, `delta`, `irate` and `idelta` go by the shortest gap, as in 0.3.0. The other functions keep the rhythm. That costs this: just as one half stops skipping, a count can be that of the half which still skips.

A third try let a rate go by a rhythm only if its range holds two of those, so that no step goes missing for it. In one run of 40 pairs for each history, `rate(x[2m])` was then always one half's after a speedup or a move, and after a slowdown it was neither half's in 83 steps of 4,440, against 111. But from 60 s to 15 s the steps that are over 10% off the truth went from 203 to 402, since one half alone shows less. Where both skip alternate scrapes they went from 66 to 222. We did not keep it.

## Two histories

Both halves scrape each 15 s until 600 s. Then a has a point at 660 s, and b at 637 s. In one history the interval is now a minute, and a window must have one half's points. In the other both have missed scrapes, and it must have both points, or it hides a measurement. A step may not look ahead, so at 661 s they leave the same points. This does not cover the starting zero, which passes for a target's own stamps.

## The second reader's verdict

An outside test of the fixes to pairs and SDK gaps read the histories. They hold only for the first long gaps of a slowdown, and only with misses that are not recorded, since a failed scrape leaves an `up` of 0. They cover neither the rate's mixed edges nor the starting zero. So those may have a fix.

## What fixed it

The rhythm is gone. Halves are joined, and a rate gets the edges of a takeover, only [on proof](../a-targets-half.md#reloads) that a scrape was missed. In the two histories above the window now has one half's points. A counter with a zero at its start learns from `up` that the halves have stamped its points.

## The tests

The three tests that were marked pass unchanged. `TestAHealthyPairAnswersAsOneHalfWhenItsIntervalChangesInStep`, `TestAHealthyPairAnswersAsOneHalfJustAfterAZeroAtTheStart` and `TestAllSeriesOfATargetAnswerAsOneWholeHalf` are new.
