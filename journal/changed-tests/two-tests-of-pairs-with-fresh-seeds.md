# Two tests of pairs that passed only by their seeds

Both take `-pair.seeds` now, and their first seed is the one that they had. Each asked for something that no design gives, in a few steps that its own seed did not reach.

| Test | Fresh seeds that failed | The change |
|---|---|---|
| `TestAPairHasOneServersRateThroughARollingRestart` | 3 of 11 | With wrong clocks, a rate may be low or missing at a step where the latest scrape is an interval old by its timestamp. [Q7](../bugs/q7-pair-looks-like-a-reset.md#what-is-left) has the two histories. It may be twice as far too high there as elsewhere, since its samples can span less: one seed of 200 read 1.5106 against a bound of 1.5105. With right clocks nothing is excused. The other failures were a bug, [G430](../bugs/g430-a-short-rate-was-missing-at-a-takeover.md) |
| `TestASealedPairAnswersAsItsWholeHalfDoes` | 5 of 200 | A `rate` whose range has a failover may differ from the whole half's by the rise of two scrapes, since it takes an edge from the other half, as the guarantees say. All other steps and functions must still have the same bits |

`TestASeriesOfAHalfsLastScrapeIsShownOrSaidToBeLeftOut` has lost its mark, and now demands that the series is shown. `TestAHealthyPairAnswersAsItsPreferredServer` has every range function, where it had seven.

## The second reader's verdict

By reading, the test of a rolling restart is **not as strict**, and excuses somewhat more than [the guarantees](../../docs/guarantees.md#limits-of-a-pair) do. At such a step a rate may be missing over up to four intervals, where they allow that only over two. It also goes by the timestamp of the scrape that was truly last, so it can excuse a step at which the other half has a younger timestamp. The sealed pair's test is looser only for a `rate` across a failover, which the guarantees already described, so it is as strict about what is promised. The last two tests are stricter.

## Since then

A second reader found that the first test let a rate be missing over four intervals. It may now be missing only over two, as the guarantees say, and must otherwise be a quarter of the true one at least.
