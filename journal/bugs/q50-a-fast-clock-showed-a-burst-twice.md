# Q50: a pair with a clock that is ahead could show a burst for longer than its window

Area: Checking the fixes

## How it showed

We found it by checking what the page of [Q49](q49-a-pair-shows-a-burst-for-longer.md) said, that a `for` as long as the range is safe. Both halves scrape every 15 s, and a counter rises at 299 s. The preferred half has that at 300 s, and stops. The other's clock is 3 s ahead, so its point at 301 s lacks the rise. In cluster version 7, `increase` over a minute had the burst until 361 s, and in a rolling restart until 376 s. So a rule with a `for` of a minute could fire, which it never does for one server, or in version 6. The fix of [Q40](q40-a-pair-stretches-a-burst.md) had brought that.

## The cause

The merge leaves the point at 301 s out, since it would look like a reset. But a window could go by that half's own points and begin there, or be led in by it as the last scrape before the window.

## The fix

If the other half's earlier point has over half of the rise from such a point to the next, that earlier point counts as the later one. A window then neither begins at the left-out point nor is led in by it. Clocks differ by half an interval at most, so an even counter never meets this rule.

## The tests

`TestAPairDoesNotShowABurstAgainForAClockThatIsAhead` in `internal/query` has both cases, and both failed without the fix. Of 6,000 bursts near a change of half with clocks up to 7 s apart, 39 had been shown for longer than a window of a minute, and for up to 75 s. Now 9 are, for up to 65.5 s. In those that we looked at, the clock of the half that is not preferred is behind, and that is part of [Q49](q49-a-pair-shows-a-burst-for-longer.md#with-a-clock-that-is-behind). The shortest time for which one is shown has not changed.

## What failed first

We first took any higher point for the later one. That lowered the rates of counters that rise all the time, and the [count of pages](q40-a-pair-stretches-a-burst.md#is-version-7-better) had 11 more that were lost with clocks up to 7 s apart.

## What it cost

Nothing that we could see. That count has as many lost pages as it had without the fix.

## How it was attacked

A second reader saw the test fail without the fix, and compared `increase` with and without it in one process, over 30 s, one minute and two. That was at every second of 600 rolling restarts, with scrapes every 15 s and clocks up to 7 s apart.
The counters rose evenly, had one burst, did both, were reset, or rose in steps. Of 936,000 answers none went missing, and 20 changed, all downwards and none for a counter that also rose evenly. One single burst was shown for 3 s less, and as high as before.
The other 11 were of counters that rise in steps, and were not compared with one server's. Halves with different intervals, or with counters of their own, were not tried. No real nodes were run.
