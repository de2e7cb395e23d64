# T628: after a change of `scrape_interval`, a healthy pair's windows have points of both halves

Area: Queries, the UI and the commands

Harm: Wrong answers

**This bug is open.**

## Known issue

After a change of `scrape_interval`, a healthy pair's windows have points of both halves. It takes plain use.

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

## The cause, as the tester gave it

By reading. `ref.spacing` in internal/shard/pair/window.go takes the shortest gap near a point for the interval. Beside one short gap, ordinary gaps are holes to `findHoles` and `standIn`, so no half is whole, and `join` alternates between them.

## The same mistake elsewhere, and a fix that would end its whole kind

`Pair.interval` takes the least gap too, and moves a rate's edges by it. Call a gap a hole only if it is long for the steps on both of its sides, or use the median, as `usualGap` does.

## What has been tried

No fix has been tried yet.

## The test

`TestAPairsWindowHasOneHalfsPointsAfterAChangeOfInterval` in `internal/query` shows it.
