# Q52: a fix of P32 put the ratio of two rates of a pair off

Area: Checking the fixes

## How it showed

We found it by attacking a [fix of P32](p32-a-pairs-rate-dips.md#wrong-clocks), before any release had it. A target has a hundred requests in each second, and thirty in all are slow, just before the preferred half ends. Over a minute, either server alone gives 0.67% for `1 - rate(fast[1m]) / rate(all[1m])`. With the other half's clock 1.5 s ahead, the pair gave 2%, which is a false page at a threshold of 1%. With it 1.5 s behind, the pair gave 0, which can lose a page. The buckets of a classic histogram are such counters too.

## The cause

A wrong clock puts all rates from the same scrapes off by the same factor, so it cancels in a ratio. The fix kept each series' rate between its own slowest and fastest step. That took the whole error out of an even counter, and left it in one with a single slow step. An error of 3% in one of two rates is far more than the share that such a rule looks for.

## The fix

We took that bound out. It cannot be mended within one series, since its steps do not say by how much the others are corrected.

We counted pages in 300 random rolling restarts for each row, each with one spell of errors, against both halves as healthy servers. The ratio had thresholds from 0.1% to 10%, and the single rate from 5% to 50% below the usual. Each cell has the false pages and the lost ones without the bound, and then with it.

| Traffic varies by | Clocks differ by up to | Ratio over 1 minute | Ratio over 5 minutes | One rate over 1 minute |
|---|---|---|---|---|
| Nothing | 1.5 s | 14 and 12, then 56 and 33 | 12 and 3, then 117 and 22 | 12 and 8, then 8 and 6 |
| Nothing | 7 s | 26 and 14, then 84 and 76 | 14 and 5, then 318 and 52 | 192 and 20, then 74 and 15 |
| A tenth | 1.5 s | 16 and 15, then 22 and 26 | 10 and 7, the same | 19 and 4, then 15 and 4 |
| A tenth | 7 s | 25 and 16, then 56 and 74 | 12 and 12, the same | 179 and 15, then 86 and 14 |

With true clocks, or traffic that varies by as much as its mean, the counts differed by one at most. For one rate over five minutes they did not differ. The bound also put the sum of 1,500 counters that rise at random off by up to 2.6% over 30 s, with true clocks.

So the bound helped only where it also did harm, and helped more than it harmed only with clocks that are many seconds apart. The old error is no more than the clocks' difference over the range, and the new one was several times the answer. So the old bug was not the worse.

## The test

`TestAPairsWrongClockCancelsInARatioOfRates` in `internal/query` failed with the bound, in both directions, for floats and native histograms.

## What it cost

P32 is open again for an even counter whose halves overlap.

## How it was attacked

A second reader [agrees with taking the bound out](../changed-fault-tests.md#a-pairs-wrong-clocks), and ran the tests of pairs. For ranges of up to 31 minutes, the rates are computed as they were before the bound. The tests of pairs with real Prometheus servers passed, and the story `pairs` held with seed 530003, both with the bound and without it.
