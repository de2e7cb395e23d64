# G205: one named host that ends delays the aggregates and records of other hosts

Area: Late data

## How it showed

An outside test of ab4d43b7 found it. Each host had an `X-Tidemark-Source` of its own. A web host ended, and a punctual database's `sum(lag) > 5` paged after 107 s, where f5a61808 took 17.

## The cause

[A source's name is believed](../a-name-is-believed.md), so the host was awaited like a site. A silent site may have gained series, so every aggregate gave it a retry horizon, for up to two hours.

## The fix

That horizon helps only in the last 90 s of a cut, since earlier windows have been evaluated by then. So a named source whose labels show one machine gets it only for the first horizon of its silence, and while a failure explains that (`watermark/named.go`).
Its own series are awaited as before, and so are the aggregates that read them. A kubelet's pods therefore still page nobody in a cut.

An intake tells the partitions by one bit of the request's target. That needs cluster version 12, since an earlier partition would take the source for an unnamed host.

We did not drop the horizon for sites too. The manual promises it, and a site gains series far more often than a host.

## What it costs

Labels of named sources are compared again, as in f5a61808. A pod that begins on a lone kubelet late in a long cut is not awaited by aggregates that have none of that kubelet's series.

## The test

`TestOnlyASiteThatStaysSilentDelaysSeriesThatHaveNeverBeenSeen` has both sides.
