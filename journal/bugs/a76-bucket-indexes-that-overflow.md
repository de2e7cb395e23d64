# A76: a stored histogram makes Prometheus's arithmetic panic

Area: Tenants, strangers and overload

We knew of it from [taking stock](../taking-stock.md), and wrongly thought that it failed only its own tenant's queries. An outside test of clients then [crashed nodes with it](t340-two-small-writes-crash-most-nodes.md), and found the empty span.

## How it showed

A histogram with a bucket's index near ±2³¹, or with a span of no buckets, got 2xx. `sum` and `rate` over it then failed with "index out of range".

## The cause

We took Prometheus's validation for the precondition of its arithmetic. But the arithmetic also needs the distance between any two buckets to fit an int32, and every span to have a bucket.

**The rule:** whatever `model.DecodeHistogram` returns of a stored histogram is safe to calculate with.

## The fix

The intake refuses a bucket beyond ±2¹⁹ with 400, and takes out empty spans. It also validates a histogram before it lowers its resolution, because that step drops a bucket whose index has overflowed.

Earlier releases have stored such histograms, in blocks and backups too. So `DecodeHistogram` takes out empty spans, and adds the buckets beyond the limit to the one at the limit. All of those have the same bounds, infinite or zero, so the histogram means what it did.

| Option | Why not |
|---|---|
| Refuse at the intake alone | What is stored would go on failing queries and rules until it expired, and a restore would leave it out. |
| Refuse whatever lies beyond a float's range at the histogram's own resolution | At schema -4 that is any index over 65. Prometheus takes those, and they do no harm. |
| Mend at the intake too, and refuse nothing | Only a broken sender has such an index, and it should be told. |

## What it costs

Decoding goes over a histogram's spans once more, which we did not measure. No format changes.

## The tests

`FuzzStoredHistogramsKeepTheirMeaningAndCanBeAddedUp` in `model` encodes histograms as earlier releases did. It compares their counts by bounds, and adds, subtracts and chunks them. T340's test covers the write formats.
