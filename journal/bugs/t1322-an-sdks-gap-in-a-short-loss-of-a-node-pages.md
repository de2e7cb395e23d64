# T1322: an SDK's gap paged after one node was paused or dark for under 45 s

Area: Late data

Harm: False pages

**This bug is open.** Its fix is undone.

## Known issue

An OpenTelemetry SDK's gap can page after one node was paused or dark for under 45 s. A Collector between the SDK and Tidemark keeps those points.

## How it showed

An outside test of real senders found it, and 1a1dfa2e does the same. Python SDKs exported every 15 s over gRPC, through HAProxy by TCP. One node of three was paused for 40 s. The SDKs on it dropped their exports, and their live hosts paged in 4 runs of 4. After a pause of 70 s the pages were held. With SDKs over HTTP, a dark node cost each one export, and a low rate paged.

## The cause

The loss of a node counted as an outage only if the wait for its channels was longer than the retry horizon. That says how long gRPC backs off, and not whose fault a gap is.

## The rule, and what was tried

Any time in which Tidemark may have kept an export waiting until its SDK gave up is an outage. Commit c818f67f counted these too:

- The loss, for 5 s or more, of a node that has channels or that senders choose themselves. While it stays away, only the first 172 s count, in which a channel may leave it.
- The seconds around any node's loss, unless it is taken back or its process is known to have ended within 5 s.
- The time in which probes of the load balancer fail.

A gap of one export is also explained if the last point came before the outage's end, since a dead connection fails only when it is next used.

## Why it is undone

With it, the simulation `short-pause` paged alerts whose data had arrived after 34.7 s at the 99th percentile, where 25 s are allowed. Without it that is 16.8 s. We have not traced whether the fix holds those pages, or only moves the seed onto another bug. The false page is the worse fault, so the fix should come back once that is known.

## What else it cost

A host that writes by OTLP, really stops in such a time and is back at its end, is listed in `TidemarkOutageGap` and does not page. One that stays dead pages as before. Each such failure adds a few entries to the logs of a tenant's rules.

## The tests

`TestTheLossOfAChannelsNodeIsAnOutageHoweverLongItLasts`, `TestAChannelThatLeavesADarkNodeHasAGap` and `TestAConnectionToADarkNodeCostsOneExport` are marked as expected to fail. Each also has gaps that must not be excused. The finder's pause of 40 s and dark node with HTTP each passed once with that commit.

## The late pages, in part traced

With c818f67f, two of seed 1's 129 pages are late. Both are for a pod that starts 46 s after the pause, and both come one retry horizon after it. Without the fix, [other seeds miss the same limit](t1526-pages-are-late-after-a-short-pause.md). So the fix probably only moves the seed onto such a history, and can return once that is mended.
