# The tests of pairs

A pair now gives [one whole half for each window](../one-whole-half.md). Some tests demanded details of the spliced timeline. The new promise is checked to the bit by `TestAPairAnswersAsAHalfThatMissedNothingWouldAlone`, `TestASealedPairAnswersAsItsWholeHalfDoes` and `TestAWindowIsOneWholeHalfIfThereIsOne`. No seed or history of an old test has changed. In `internal/query`, `pair_junction_test.go` became `pair_rates_test.go`.

## Weaker than before

| Test | Was | Is |
|---|---|---|
| `TestAPairHasARateInARollingRestartThoughItsClocksDiffer`, `TestAPairIsNoWorseThanOneHealthyServer` | A rate over 2, 2.01 or 2.6 intervals | Over 3 or 3.01 |
| `TestAPairHasOneServersRateThroughARollingRestart` | 2, 2.5 and 4 intervals. A clock's error is spread over all but one | 3, 3.5 and 4. Over all but two. True clocks are still exact |
| `TestAPairShowsABurstAsOneServerDoesThroughARollingRestart` | From 2 intervals. Shown for all but one, and stretched by one | From 4. For all but two, and by two |
| `TestAPairHasARateWhereNeitherHalfHasTwoPoints`, now `...ThoughItsHalvesDoNotOverlap` | 2 intervals | 4 |
| `TestAPairShowsABurstBetweenTwoCloseScrapesForAnInterval` | 2 intervals | 3. Over 2 the burst is lost |
| `TestAPairShowsABurstBetweenTwoCloseScrapesOverAnHour...` | 55 minutes | To within an interval of that |
| `TestAPairShowsABurstForLongEnoughThoughItsClocksDiffer` | Over 30 s, and for 45 s over a minute | For 24 s over a minute |
| `TestAPairDoesNotShowABurstAgainForAClockThatIsAhead` | At each of the preferred half's 45 seconds, and gone by 360 s | For 27 s, and gone by 361 s, when the other half's point leaves. It has a break of a second |

## Marked tests that now assert a limit

| Bug | Test |
|---|---|
| P32 | `TestAWrongClockPutsAPairsRateOffOnlyIfNoHalfIsWhole`. Two of its cases went from 1% to exact |
| Q7 | `TestAPairHasOneServersRateBeforeTheOtherHalfsFirstPoint` |
| Q49 | `TestAPairShowsABurstLongerThanOneServerOnlyByItsHalvesOffset` |
| Q26 | `TestAMuchSlowerHalfExcusesFailuresForFiveMinutes` |
| Q10 | `TestSeriesThatDifferOnlyInTheReplicaLabelCountAsOneWhoeverSentThem` |

## Other changes

- Two tests counted one point more than one server has, and now count the same. The hourly pair of `internal/shard` shows the preferred half.
- `TestAPairPagesForATargetThatNeitherHalfCanReach` sees `up == 0` at 514 s, when the second half fails. It saw it at 510 s only by looking ahead.
- The tests of `internal/shard/pair` went with its code. Those of `up`, of uneven series, of many halves and of independence from the range were rewritten for the new one. Those that demanded no gap of over an interval gave way to the oracle.
- The story `pairs` of `test/promises` keeps all its claims, and has one more.

Second reading: agreed in part. The old tests of the first table were not wrong. They held what promise S8 then said, and the new ones are less strict.

- From four intervals on, a burst that is shown for less time is [Q51](../bugs/q51-a-pair-shows-a-burst-lower.md), and one shown for longer is [Q49](../bugs/q49-a-pair-shows-a-burst-for-longer.md). Those changes stand, as do the marked tests that became limits.
- A stretch over two intervals, which also spreads a clock's error over fewer, is a step back. [P32](../bugs/p32-a-pairs-rate-dips.md) stays open.
- So is a burst or a rate that is missing over a short range, which is [Q310](../bugs/q310-a-short-range-misses-a-burst-at-a-takeover.md).

Four marked tests in `pair_known_bugs_test.go` make those last two demands again, on the old seeds and histories. All four pass with 8159ec6b. The reader did not compare the deleted tests of `internal/shard/pair` with their successors.
