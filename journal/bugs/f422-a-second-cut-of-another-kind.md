# F422: a second cut of another kind dropped the retries of the first

Area: Late data

## How it showed

In seed 42103 of `TestCutSources`, a zone was split off for four minutes. Its tenant's uplink was cut 21 s after it was back, before one host had tried again. The watermark passed that host's points.

## The cause

A doubt prolonged only earlier ones of the same source. A lost zone's doubt has no source, so it ran out during the second cut. The same happened in the other order.

## The fix

A new doubt begins where a closed one of the other kind did, while that still awaits its first retries. Prolonging the closed one instead would hold all of the tenant's aggregates for as long as one site is silent.

## The tests

`TestASecondCutTakesOverTheRetriesOfTheFirst` had a watermark over four minutes early in both orders.
