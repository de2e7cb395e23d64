# The tests of a pair's rates across a takeover

Promise S7 has changed: across a takeover, a function of the steps between points [no longer has one half's answer](../edges-of-a-pair.md), since that lost pages. The four marked tests of Q310 and P32, and that of Q313, pass unchanged.

## Weaker than before

| Test | Was | Is |
|---|---|---|
| `TestAPairAnswersAsAHalfThatMissedNothingWouldAlone` | Every function, wherever a half is whole | Seven functions are left out where a more preferred half has points in the window, or the whole one has just come. `TestARateMissesNoRiseAndStretchesNoneFurtherThanOneServer` has those windows |
| `TestAWrongClockPutsAPairsRateOffOnlyIfNoHalfIsWhole` and `TestAPairsRateIsEvenThoughItsClocksDiffer`, now `TestAWrongClockPutsAPairsRateOffOnlyAcrossAChangeOfHalf` | Exact if a half is whole, and otherwise off by 1.5 s in 30 | Off by 1.5 s in 45 for the 45 s of the change, by 3 for the uneven counter, and exact at every other second |
| `TestAPairsRateOverAnHourIsEvenThoughItsClocksDiffer`, now `...IsOffByNoMoreThanItsClocksDiffer` | 1% | 60 s in 3,300 |
| `FuzzChosenPointsAreInOrderAndAreTheHalvesOwn` | All points lie in the window | The first may lie before it |

## Stricter

| Test | Was | Is |
|---|---|---|
| `TestAPairHasOneServersRateThroughARollingRestart` | From 3 intervals, with a clock's error spread over all but two | From 2, and over all but one, to within 2.1% |
| `TestAPairShowsABurstAsOneServerDoesThroughARollingRestart` | From 4 intervals. Shown for all but two, and stretched by two | From 2. For all but one, and by one |
| `TestAPairShowsABurstForLongEnoughThoughItsClocksDiffer`, `TestAPairDoesNotShowABurstAgainForAClockThatIsAhead` | 24 and 27 s | 39 and 42 s |

## Other changes

- `TestAPairThatEndsSoonAfterATakeoverIsNotCarriedOn` still demands half a mean gap. That is now 8 s and not 7.5, since the window begins at the other half's point.
- `TestAStepOfAGraphHasThePointsThatItWouldHaveAlone` draws from more functions, and so has other histories. Where a kernel gets only the edges and resets, it compares those, the rise and the number of points. For `irate` it compares the last two points.
- The new oracle was narrowed twice after it had failed. All halves but one now stay for two scrapes, because halves that each miss every other scrape have the points of a slower pair. And `irate` may be a hundredth of an interval short, which is the limit of [Q313](../bugs/q313-halves-that-scrape-at-nearly-one-moment.md).

Second reading: agreed, with two additions. One half's exact answer and no lost rise cannot both hold across a takeover, so the old tests demanded what loses pages.

- The oracle of answers leaves out only the windows whose promise has changed. But what took them over checked times alone, with no resets, and so missed [Q514](../bugs/q514-a-reset-gives-counters-different-edges.md). It now has jitter and stale markers, and `TestAllCountersOfATargetHaveTheSameEdgesThoughItRestarts` has resets and values.
- The three tests of wrong clocks allow just the error that [P32](../bugs/p32-a-pairs-rate-dips.md#how-wrong-clocks-were-settled) proves necessary. The first is now checked at every second. The fuzzer still allows only the first point to lie outside.
- Both narrowings are sound, since each leaves out only histories that have the points of another history with another right answer. An `irate` that is 150 ms short is no worse than one server's jitter.
- Three conditions could be taken out with no test failing. Each now has one, at the end of `internal/query/pair_takeover_test.go`.
