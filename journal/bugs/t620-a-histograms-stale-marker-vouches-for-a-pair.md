# T620: a stale marker that is a histogram makes a pair look complete, so its alerts page and resolve on late data

Area: Late data

## How it showed

An outside test of clients and connectors found it. Shown: 3 of 3 runs on real processes; the control, with a float as the marker, passed 1 of 1.

Half a is cut off for 60 s, is awaited, and misses nothing. Half b misses one scrape of a native histogram. (The script sends their points.) During the cut, `histogram_avg(rate(wait[12s])) > 1` resolves and pages again, and `count_over_time(wait[21s]) < 4` pages. Asked afterwards, the count was never under 4.

**The Prometheus of `make tools` did not show it,** in one run. By reading, it sends such markers as floats. Remote write allows either form, and Tidemark itself makes the histogram form of OTLP's "no recorded value".

## The cause

`readEvidence` in `query/scan` knew only floats as stale markers. So `unbrokenUntil` took the marker for a measurement, and half b for whole.

The broken rule: a stale marker means the same in either form.

## The fix

`Evidence.IsStale` knows both forms, which mends all its users. Storing every marker as a float would have changed a format, and left the stored ones. The fix costs a look at each histogram's sum while a tenant is held.

## The test

`TestAStaleMarkerThatIsAHistogramDoesNotMakeUpForALateHalf`, in which a whole half still makes up for the late one.
