# T620: a stale marker that is a histogram makes a pair look complete, so its alerts page and resolve on late data

Area: Late data

Harm: False pages

**This bug is open.**

## Known issue

A stale marker that is a histogram makes a pair look complete, so its alerts page and resolve on late data. It takes a rare combination: one half is late, the other misses a scrape, and its sender writes the marker as a histogram. No test shows it yet.

## How it showed

An outside test of clients and connectors found it. Shown: 3 of 3 runs on real processes; the control, with a float as the marker, passed 1 of 1.

Half a is cut off for 60 s, is awaited, and misses nothing. Half b misses one scrape of a native histogram. (The script sends their points.) During the cut, `histogram_avg(rate(wait[12s])) > 1` resolves and pages again, and `count_over_time(wait[21s]) < 4` pages. Asked afterwards, the count was never under 4.

**The Prometheus of `make tools` did not show it,** in one run. By reading, it sends such markers as floats. Remote write allows either form, and Tidemark itself makes the histogram form of OTLP's "no recorded value".

## The cause, as the tester gave it

`readEvidence` in internal/query/scan/lagging.go gives an `IsStale` that knows only floats. So `unbrokenUntil` takes the marker for a measurement, and half b for whole. The control confirms it.

## The same mistake elsewhere, and a fix that would end its whole kind

Every other user of `Evidence.IsStale` takes such a series for running too. Use `model.IsStaleHistogram` there, or store all markers as floats.

## What has been tried

No fix has been tried yet.
