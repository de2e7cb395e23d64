# Q310: a short range can miss a burst as one half of a pair takes over

Area: Checking the fixes

## Known issue

As one half of a pair takes over, `rate` or `increase` over two scrape intervals can miss a burst altogether, so that its page never comes, and can have no value for a moment. With wrong clocks a range of three can miss one too. Give such rules a range of four intervals or more.

## How it showed

[One whole half for each window](../one-whole-half.md) caused it, and 8159ec6b hardly had it. In 3,600 histories with a change of half, a counter rose once near that change. `increase(x[30s]) > 0`, evaluated every 15 s, never fired in 119. With 8159ec6b that was 2, and with any one healthy server none.

## The cause

One half scrapes at 285 and 300 s and dies. The other scrapes at 289, 304 and 319 s. At 305 s the first is whole, and gives the rise until 300. At 320 s only the second is, and gives that from 304. Nothing has the four seconds between.

Another order of preference only moves the loss. A rolling restart changes halves both ways, and one of the two changes is to the half that scraped later.

## What was tried

In 18f3a191, a window of two points begins at the other half's earlier point, if the window before went by that half. The missed bursts fell from 119 to 9. Over 30 s, the lost pages fell from 355 to 202, and the false ones rose from 275 to 399. With true clocks those were 108 to 56, and 85 to 86.

That is the better trade, but it is not finished. It gives up promise S7 for rates over under three intervals, so that promise and its oracle would have to change. It also leaps between counters that each half keeps for itself.

## The tests

Three tests of `internal/query/pair_known_bugs_test.go` are marked as failing. All pass with 8159ec6b.
