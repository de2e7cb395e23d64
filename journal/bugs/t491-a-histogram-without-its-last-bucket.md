# T491: an OTLP histogram without its last bucket was refused for good

Area: Queries, the UI and the commands

## How it showed

An outside check sent the bounds 0.1 and 1, the counts 1 and 2, and a total of 4. OTLP forbids that, but exporters send it. Prometheus stored 1, 3 and 4, and Tidemark answered 400.

## The cause

The decoder demanded one more count than bounds, although it never used the last.

The broken rule: what Prometheus takes, we take, with the same result.

## The fix

The check is gone. Each bound that has a count gives a bucket, and the total gives `+Inf`, however many counts there are. It costs nothing.

One refusal still differs from Prometheus. It stores a 0 for a number point without a value, and we answer 400, since nobody has measured that 0.

## The test

`TestTranslatedSeriesAreThoseOfPrometheussReceiver` has every number of counts for up to three bounds. The scenario `testdata/formats/otlp` had asserted the refusal, and now has the series.
