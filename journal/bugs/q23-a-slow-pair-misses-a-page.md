# Q23: a slow pair did not page for a scrape that both halves failed

Area: Queries, the UI and the commands

## How it showed

A second reader of [Q22](q22-a-slow-pair-pages-for-one-half.md) let both halves fail one scrape, and asked for `up == 0` every 10 s with only the points that had been sent by then, as a rule does. One server shows its 0 for five minutes. A pair with an interval of ten minutes, whose halves were 106 s apart, showed it for 190 s. That time falls as the halves move apart, and from five minutes on nothing is left of it.

## The cause

The preferred half's 0 is excused until the other half has failed too. It is then shown, but at its own time, which may be further back than a query looks. The other half's 0 was left out as the same scrape.

## The fix

The failure that ends an excuse is shown too, if it comes over 72 s after the one that it excused.

## The tests

`TestASlowPairPagesForOneScrapeThatBothHalvesFail` in `internal/shard/pair` is the first case, at intervals from ten minutes to an hour. It failed without the fix.

## What it cost

`up` has one more point at the start of such an outage. As with any pair, `up` is 1 again as soon as one half has reached the target, so if that is just after the other's failure, only `min_over_time` is sure to see the 0.

## What failed first

The test first demanded 220 s of every offset, also where a half had reached the target again before then.

## How it was attacked

A second reader saw the test fail without the fix, and [compared the merge with that of `16d2cac`](q27-a-flaky-half-was-taken-for-a-slow-one.md#the-tests). The extra 0 also shows at intervals of 90 s and two minutes, in about a tenth of the histories in which both halves often fail. It made no rule see `up` at 0 for longer.
