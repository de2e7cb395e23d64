# Q310: a short range can miss a burst as one half of a pair takes over

Area: Checking the fixes

**Fixed** by [the edges of a pair's windows](../edges-of-a-pair.md). What is left with wrong clocks is settled, as a [limit](../../docs/guarantees.md#limits-of-a-pair).

## How it showed

As one half took over, `rate` or `increase` over two scrape intervals could miss a burst altogether, or have no value for a moment. [One whole half for each window](../one-whole-half.md) caused it, and 8159ec6b hardly had it. In 3,600 histories with a change of half, a counter rose once near that change. `increase(x[30s]) > 0`, evaluated every 15 s, never fired in 119. With 8159ec6b that was 2, and with any one healthy server none.

## The cause

One half scrapes at 285 and 300 s and dies. The other scrapes at 289, 304 and 319 s. At 305 s the first is whole, and gives the rise until 300. At 320 s only the second is, and gives that from 304. Nothing has the four seconds between.

Another order of preference only moves the loss. A rolling restart changes halves both ways, and one of the two changes is to the half that scraped later.

## What was tried

In 18f3a191, a window of two points begins at the other half's earlier point, if the window before went by that half. The missed bursts fell from 119 to 9. Over 30 s, the lost pages fell from 355 to 202, and the false ones rose from 275 to 399. With true clocks those were 108 to 56, and 85 to 86.

That is the better trade, but it is not finished. It gives up promise S7 for rates over under three intervals, so that promise and its oracle would have to change. It also leaps between counters that each half keeps for itself.

## The fix

A window reaches at each edge as far as the most preferred half that is running there. The fault was wider than it had seemed: over any range a burst could be shown for an interval too little, which lost pages with a `for`. `delta`, `irate`, `idelta`, `changes` and `resets` are mended too.

## What no design can mend

Let one half's clock be 7 s ahead. It scrapes for the last time at 300 s, and the other for the first time at 302. The counter rises by 100 at 301. The stored points are 1,000 at 292 and 307 s from the first half, and 1,100 at 302, 317 and so on from the second.

True clocks give the same points if each half has a counter of its own, and neither ever rises. That history demands an increase of 0 at every moment, and the first demands 100. We show nothing while the points of one half contradict the step, and the step once they do not. So such a burst is shown for less time, by up to the clocks' difference at each end. A rule over two intervals can miss it. With clocks up to 7 s apart, that happened in 1 of 2,800 histories with each of two seeds, and in 1 and 3 with 8159ec6b.

If neither half scrapes for over an interval, the points are those of one server that has missed a scrape, as [Q7](q7-pair-looks-like-a-reset.md) says.

Second reading: agreed. The two histories have the same points, so a design that shows the step in one makes up a rise in the other, and a leap between counters is a false page. Arrival times do not help, since a sender's delay passes for its clock. With true clocks nothing is lost, and a clock that is kept by NTP costs milliseconds.

## The tests

The three marked tests pass unchanged, and are now in `internal/query/pair_takeover_test.go`, with `TestEveryFunctionOfStepsShowsWhatHappensAtATakeover`. `TestARateMissesNoRiseAndStretchesNoneFurtherThanOneServer` is the oracle. `TestAWrongClockShortensABurstByTwiceItsErrorAtMost` asserts the limit.
