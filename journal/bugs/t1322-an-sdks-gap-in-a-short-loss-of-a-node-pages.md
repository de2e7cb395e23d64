# T1322: an SDK's gap paged after one node was paused or dark for under 45 s

Area: Late data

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

## Why it was undone, and is back

With it, the one seed of the simulation `short-pause` met [T1526](t1526-pages-are-late-after-a-short-pause.md), so it waited for that fix.

By then an outage also kept gaps from ageing towards [confirmation](../confirmation.md), and pages after a pause took 118 s. So such a time has a flag of its own, from cluster version 11 on. It excuses an SDK's gap, and confirmation goes on through it.

## What else it cost

A host that writes by OTLP, really stops in such a time and is back at its end, is listed in `TidemarkOutageGap` and does not page. One that stays dead pages as before. Each such failure adds a few entries to the logs of a tenant's rules.

## The tests

`TestTheLossOfAChannelsNodeIsAnOutageHoweverLongItLasts`, `TestAChannelThatLeavesADarkNodeHasAGap` and `TestAConnectionToADarkNodeCostsOneExport` fail without it. Each also has gaps that must not be excused. The finder's pause of 40 s and dark node with HTTP each passed once with that commit, and have not been run since.
