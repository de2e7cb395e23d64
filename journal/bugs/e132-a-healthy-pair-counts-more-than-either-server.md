# E132: a healthy pair counts a series that comes and goes higher than either server

Area: Queries, the UI and the commands

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** wrong answer
- **Takes:** plain use. An HA pair that misses no scrape and sends `up`, and a series that exists only now and then, such as a container's waiting reason.
- **Promise:** "If a replica has missed no scrape in the range of a function such as `avg_over_time`, the answer is what Prometheus would give on that replica's samples" and "A series that begins or ends within a range is read from the same replica as its target's `up`" (docs/sending.md, S7).
- **Shown:** 3 of 3 runs, and on 9bd76629. The control, whose series never ends: 0 of 3.

Both servers scrape every minute, 21 s apart, and `up` is always 1. The series lasts one to three minutes, ends with a stale marker, and returns after one to two and a half.

426 of 546 values of `count_over_time(x[30m])` are not what a real Prometheus gives on either server's samples, and 425 are above both: 20 for 16 and 15. So "waiting for 18 of the last 30 minutes" holds for the pair and for neither server.

## The cause

`pair.Pair.follow` gives up the lead if `hasWhatIsLacking`: the other half has the series on both sides of a scrape for which this half stored nothing. But a server writes a stale marker only at the first scrape that lacks a series. The later ones store nothing, and are taken for lost samples. `join` then fills each absence from the other half. Fairly sure, by reading.

## The same mistake elsewhere

E130 and E131. After a stale marker that came with a successful scrape, a half lacks nothing until its next sample.

## The fix

A half lacks nothing after its stale marker, so [a healthy pair is its preferred server](../a-healthy-pair-is-one-server.md).

## The test

`TestAHealthyPairAnswersAsItsPreferredServer` in `internal/query`, where series come and go.
