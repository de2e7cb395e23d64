# P650: a site that is cut off in the first seconds after finalizing pages falsely

Area: Late data

Harm: False pages

**This bug is open again.** A review of the documents found that what is left of it had been written down as a limit.

## Known issue

A site or tenant cut within about 20 s of finalizing gets false pages and loses true ones. `real-upgrade` fails for three seeds in ten. So does any source under 20 s old. No test shows it yet.

## As it was closed

**Settled,** as a [limit](../../docs/guarantees.md#3-late-data-never-pages-and-a-real-page-is-never-missed).

## How it shows

[The story](../promise-check-with-real-senders.md) `real-upgrade` with seed 961062 cut one of three sites off about 25 s after finalizing, on 26ea8761. Its Collector wrote every 5 s. The tenant got seven false pages and no notice, lost three true ones, and had one alert resolved early.
A tenant that was cut off as a whole at the same moment was awaited. Its Prometheus wrote more often.
To test the cause, we played that seed on 1fefec3d with the cut at a fixed time. At 12 s both tenants paged falsely, and at 32 s neither did.

## The cause

Version 8 keeps no record of sources, so at finalizing each is new, and a source is missed only when its first and last requests are 20 s apart. That is [assumption 5](../../docs/watermark.md#what-the-promise-assumes), but this sender had written for minutes.
[F400](f400-a-site-cut-soon-after-finalizing.md) mended the two minutes that follow those 20 s.

## Why it is not mended

A source that is first heard just after finalizing could count as followed at once. That needs the time of finalizing in the watermark's state, and saves only the time from the source's first request on. A cut that began before that cannot be seen, since nothing says which series were that site's.
The gap comes once in a cluster's life, at a moment that its operator picks, and until then no site is awaited at all. We propose to settle it as part of assumption 5.

Second reading: agreed. Waiting for sites needs formats that the last release cannot read, so it must begin at some moment, and a cut just before that pages. The 20 s only move the moment, and a cut within them fares as one before finalizing.

## The tests

`TestASiteIsAwaitedOnlyOnceItHasWrittenForTwentySeconds` asserts both sides of the limit. It replaces the marked test of eb864330, which was F400's with 15 s in place of 30. The story is unchanged, and can fail for the seeds that cut within 25 s.
