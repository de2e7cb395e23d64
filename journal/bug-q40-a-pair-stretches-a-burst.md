# Q40: a pair's `rate` stretches a burst further than one server's when a half takes over

**This bug is open.**

## How it showed

We found it by attacking the fix of [P32](bug-p32-a-pairs-rate-dips.md), whose tests all have a counter that rises evenly. Let both halves scrape every 15 s, the preferred one stop, and a counter rise by 100 at once, 8 s before that half's last scrape. The table has the highest `increase`, every quarter of a second, for eight offsets between the halves from 0.5 to 14.5 s.

| | `[45s]` | `[1m]` | `[2m]` | `[3m]` |
|---|---|---|---|---|
| One server, whose points span all but one interval | 150 | 133 | 114 | 109 |
| The pair, before the fix of P32 | 200 | 160 | 130 | 120 |
| The pair, with that fix | 290 | 197 | 133 | 120 |

So a rule whose threshold lies between those can page because a half has died, if a burst falls in the same window. That breaks [promise S8](../docs/promises.md#sending). The bug is older than that fix, which made it worse. A burst between the two halves' points gave 290 and 197 before it too.

## The cause

PromQL stretches the rise between a window's first and last points over the whole window. One server's points leave out one interval of it. A change of half makes one gap short, so a pair's can leave out almost two, and what they have seen is stretched further. Before the fix of P32, the most extreme of these windows were the ones that dipped.

## Why the fix of P32 stays

The dip came at every takeover, in every counter that was rising. This needs a burst in the same window, and the stretch is right on average. We summed the rates over a minute of 1,000 counters that rise at random, once in 15 s on average, across a takeover. That was from 0.95 to 1.02 of the expected rate, as it was for one server. Before the fix it fell to 0.75.

## What failed

We built a fix for the nodes' kernels, and did not commit it. It filled the time by which the points fall short of one server's at the lowest slope among the window's gaps of half an interval or more. The marked test passed, and so did the first case of P32. But the lowest slope of a counter that rises at random is too low, so the sum of those 1,000 counters dipped again, to 0.86. And a burst still reached 295 over three intervals, and 197 over four if it fell between the halves' points.

No formula of the window's points can be right in both cases. A counter that rises evenly, and one that rises only between the window's first and last points, have the same points there. For the first, one server gives the stretch over the whole window, and for the second it gives less.

What is left to try is to take such a window's rate from the stored points of one half alone, where a half has missed none in it. A function is given only the merged points, so that needs both halves to travel with them.

## The test

`TestAPairStretchesABurstNoMoreThanOneServerDoes` in `internal/query` is marked as failing. With halves 4 s apart it gets 176, where one server gets 133. No second reader has checked this page.
