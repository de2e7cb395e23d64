# Q5: a pair hid acknowledged points that were not the same scrape

Area: Queries, the UI and the commands

## How it showed

Each half sent one point of a new series, 150 s apart. The later one was in no answer. So it went 64 s apart after an hour's silence, and 1 s apart where the target stamps its points.

## The cause

An unknown interval was taken to be three minutes, and stamped points had to be a tenth of an interval apart. And no query could reach a point that the merge had left out.

## The fix

Where the interval is unknown, or the target stamps its points, every distinct time is shown, unless it would look like a reset. It is one of six bugs in the merge of a pair, which [the page of Q6](q6-pair-has-no-rate.md) describes as a whole.

No merge can always tell one scrape from two. So a selector that requires the replica label now reads the halves apart, with that label. One that also accepts its absence, such as `=~".*"`, selects whole pairs as before, or dashboards with such a variable would count twice.

## The tests

`TestAPairHidesNoMeasurementThatOnlyOneHalfHas` in `internal/query` is the first case. It failed without the fix. So did `TestEveryPointOfAPairCanBeReadByNamingTheReplicaLabel`.

## What it cost

A new series counts twice until one half has sent its second point. Reading halves apart takes a field in a scan's request, and so cluster version 3. Rules cannot do it, because what holds them back for late data knows only whole pairs.

## What failed first

With no least distance at all between stamped points, halves that scrape at nearly the same moment counted twice. Points within a 25th of an interval are now one.

## How it was attacked

We tried a series that has the label as its own, from before the setting named it. A selector still finds that too.

A second reader ran the first case again, and it passed. For targets that stamp their own points more often than they are scraped, 100 gauges and counters showed no reset and up to 22% more points than one server has. Halves that take turns there are not shown in full, and the documents now say so. A restore lost the hidden points, which was [Q15](q15-restore-drops-a-half.md).
