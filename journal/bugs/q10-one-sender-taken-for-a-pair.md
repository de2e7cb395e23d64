# Q10: one sender was taken for a pair if its own series had the replica label

Area: Queries, the UI and the commands

**What is left of this bug is settled,** as a [limit](../../docs/guarantees.md#limits-of-a-pair).

## How it was settled

One sender's series in separate requests can be the same to the byte as a real pair's recorded series, as [the argument below](#what-is-still-open) shows. The default label, `__replica__`, is one that no target may use, so only a tenant that has chosen another can meet this. `TestSeriesThatDifferOnlyInTheReplicaLabelCountAsOneWhoeverSentThem` in `test/cluster` asserts the limit, that the answer says so, and that each series can still be read.

Second reading: agreed. The two histories send the same bytes and demand different counts, so only the setting can tell them apart. The default is safe, and no point is lost.

## How it showed

With `ha_replica_label` set to `replica`, one request had `db_lag` for three replicas of a database, with the values 1, 2 and 900. It got 204. The complete `sum` was one of those values, and no query could reach the other two.

## The cause

Each series was judged by itself, and the label makes it a half.

## The fix

Halves that have a time in common have the same measurement. So a request with different values at one time, for series that differ only in the label, is not from a pair. It gets 400, which names the series and the setting. Its points are stored all the same, and [a selector that names the label](q5-pair-hides-points.md) reads each of them.

If the series come in separate requests, the reader is told. The merge notices when it leaves out a point for another with the same time and a different value. The answer then has an entry in `infos` that begins with `merged:`, and names the label, the setting and the selector that reads each series. The command and the UI show such entries. A label that begins with `__` gets none, since no target uses those.

Storing such series under their own label would be right until a sender split them over two requests, and then each would be stored in two ways. Refusing labels that do not begin with `__` would turn away `prometheus_replica`, which is the most common of all.

## The tests

`TestOneSenderIsNotTakenForAPairInSilence` in `test/cluster` is the first case. With the old program it got 204. `TestSeriesThatWouldHideEachOtherAreNotTakenForHalvesInSilence` in `internal/intake/decode` has the cases that must pass. `TestAnAnswerSaysWhenItMayHaveTakenOneSenderForAPair` in `test/cluster` has a request for each series, and failed with the program of 16d2cac.

## What it cost

With such a label, a write searches each series' labels once more, and one with several values of it takes a hash table of its points.

Until the setting is changed, a query that does not name the label still counts these series as one.

A scan's reply has one more field, which older nodes neither set nor need. A real pair with a label such as `prometheus_replica` gets the entry too, for series that both halves record. Answers that have it are not kept for the next refresh.

## What failed first

Nothing.

## What is still open

If the series come in separate requests, their sender is not told, and they count as one. A rule has no reader to tell. `TestOneSenderIsNotTakenForAPairWhateverItsRequests` in `test/cluster` shows that.

No fix is possible for that. In one history, a sender reports the lags of two replicas of a database, in a request each. In the other, the two servers of a real pair, behind one address, each send the result of a recording rule. Prometheus takes the time of an evaluation from the group's name and file, so both have the same time, and each has computed its own value. The requests can be the same to the byte. The first history must count two series, and the second one. A 400 for both would fail a healthy pair's requests for ever. If the times differ, even the reader cannot be told, since that is what every pair looks like.

## How it was attacked

We tried both halves in one request, as a gateway would send them, with the same measurement and with different times, and a repeated point of one half. All are taken.

A second reader ran the first case again, and it passed. With a request for each series, all got 204 and `sum` was 1 in place of 903. By reading, a restore kept only one of these series, which was [Q15](q15-restore-drops-a-half.md).

The entry in `infos` is newer. A second reader found that `up` never got it, which was [Q21](q21-a-hidden-failure-was-not-told.md). By reading, histograms get it only if their counts differ. They found no fault in the proof. We read it again once OTLP deltas had got [origins](y9-deltas-of-one-series.md#equal-deltas). Nothing of that kind helps here, since the two histories' requests are the same to the byte, and come from the same address.
