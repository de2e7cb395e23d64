# A47: series that fell silent with a dark zone are awaited with no timer

Area: Late data

**This bug is open.**

## Known issue

Series that fell silent with an unreachable zone, or with two nodes of which one may be running, are awaited with no timer. They also are if a node that could tell what happened never answers (F530).

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it.

A notice comes. A timer has not been tried.

## Two histories

1. A zone loses power, with its nodes and hosts. The hosts must page.
2. The zone is split off, and its hosts go on measuring. Nothing must page, however long that lasts.

The other nodes hear nothing from the zone in either. They wait, because they see a cause that still lasts, and send a notice. See also [the other assumptions](../the-assumptions-that-are-left.md).

`TestHostsThatDiedWithTheirZoneAreGivenUp` plays the first, and is marked.

## The second reader's verdict

An outside test of the fixes to late data read the histories, at 754a05b2:

> The evidence is the same for a dark zone, but the pair does not justify having no timer: it is A30's pair, where a timer is the answer, and "however long that lasts" assumes the conclusion. It does not cover the witness that never answers (F530), or two nodes whose connections closed or are refused.

Nodes whose connections are closed or refused no longer count: see [E535](e535-a-killed-zone-withholds-the-pages-of-dead.md).
