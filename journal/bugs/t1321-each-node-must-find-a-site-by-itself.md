# T1321: a cut site's hosts paged, although the site was found and awaited

Area: Late data

Harm: False pages

Cause: Hosts and sites

**This bug is open** for a site that no single node can find.

## Known issue

A cut site pages if its hosts' connections are so spread that no node gets three of them. Some hosts of a site that is known by its address also page if they last wrote to a node that had yet to find it, and the address has changed or is not from `X-Forwarded-For`. `X-Tidemark-Source` avoids both.

## How it showed

An outside test of real senders found it. With vmagent behind HAProxy, 2 to 4 hosts of a cut site paged while `/api/v1/watermark` listed the site. It took one clean restart of a node, or connections that are balanced by TCP, or nine nodes. 1a1dfa2e finds no sites at all.

## The cause

Each intake finds sites alone and in memory. Until then it gives their series the common source's number, which the site's doubt did not select. A series that went to both kinds of intake seemed to roam, and was not selected either.

## The rule, and the fix

Whether a series is a site's must not depend on the intake that took it. A site's trouble now names its origin. A reader also awaits the series of the common source, and the roaming ones, that have always come from that address or have those labels (`watermark/strays.go`). One that is written over 62 s after the site fell silent is not awaited.

Intakes could instead tell each other of sites. That was not built: a node's first requests after a restart would still come before the news, and a site that one node has refuted would live on in the others. Only that could pool the hosts which no node sees together.

## The cost

An address tag has 11 bits. So one lone host in 2,047 that dies before or as a site is cut waits with it, and the notice names it.

## The tests

`TestASitesSeriesAreAwaitedWhicheverIntakeTookThem` failed before, and also has the series that must not wait. `TestASiteThatNoIntakeSeesThreeHostsOfIsFound` is marked. The finder's three cases with vmagent each passed once.
