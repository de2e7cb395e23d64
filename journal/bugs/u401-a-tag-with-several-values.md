# U401: a matcher missed a Datadog tag that has several values

Area: Queries, the UI and the commands

## How it showed

A series with `role:db` and `role:web` is stored as `role="db,web"`. `{role="db"}` did not select it, so such an alert never fired.

## The fix

The intake notes such a key in the catalog before it stores the series. A matcher on a noted key tries the whole value and each item, and a negative one is the inverse of that. No label changes.
It shares its code with [the join of host tags](../host-tags-are-a-join.md), and needs cluster version 11. A request with a new such key gets 503 while the catalog is down.

## The tests

`TestAMatcherTriesEachValueOfADatadogTag` in `test/cluster`, and the oracle `TestAQueryReadsSeriesAsIfTheyHadBeenSentWithTheTagsThatItNames` in `query`.
