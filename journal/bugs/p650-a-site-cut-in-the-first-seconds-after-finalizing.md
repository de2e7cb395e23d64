# P650: a site that is cut off in the first seconds after finalizing pages falsely

Area: Late data

Harm: False pages

Cause: Senders that fail unseen

**This bug is open** for a source that is really new.

## Known issue

A new site that is cut off within 20 s of its first write gets false pages, and loses true ones.

## How it showed

[The story](../promise-check-with-real-senders.md) `real-upgrade` with seed 961062 cut one of three sites off about 25 s after finalizing, on 26ea8761. Its Collector wrote every 5 s. The tenant got seven false pages and no notice, lost three true ones, and had one alert resolved early.
To test the cause, we played that seed on 1fefec3d with the cut at a fixed time. At 12 s both tenants paged falsely, and at 32 s neither did.

## The cause

A source is missed only when its first and last requests are 20 s apart, so that a short job is not awaited. But old senders make new sources too. Cluster version 8 kept no sources, so all were new at finalizing ([F400](f400-a-site-cut-soon-after-finalizing.md)). Version 9 keeps them. A site is still new under a new name, at another node, or [from a new address](../finding-sites.md).

## The fix

From cluster version 10 on, a source of several hosts that begins as an older one stops is its successor. It is awaited at once, by the older one's rhythm.

## The cost

A short job of several hosts that runs just as a site falls silent is awaited with it.

## Two histories

1. A new site of five hosts writes for 15 s, and is cut off. Nothing must page.
2. A job reports five hosts for 15 s, and ends. Its absence must page, and it must hold nothing for two hours.

The requests are the same. A shorter time only moves the line, down to one request, and then every `curl` with two hosts would be awaited. See also [the other assumptions](../the-assumptions-that-are-left.md).

## The tests

`TestASourceThatTakesAnothersPlaceIsAwaitedFromItsFirstSeconds` and `TestASiteThatIsCutOffJustAfterItGetsANewAddressIsAwaited` failed before. `TestAJobOfAFewSecondsIsNotAwaited` guards the other side. `TestANewSiteIsAwaitedFromItsFirstSeconds` is marked.

## The second reader's verdict

An outside test of the fixes to late data read the histories, at 754a05b2:

> Agreed for a really new sender, beside a job that uses the same program and ends without stale markers; markers or a User-Agent would tell other jobs apart. It shows that a line is needed, and not that it belongs at 20 s.
