# T1143: a scraper that moved while some targets were replaced held its tenant

Area: Late data

## How it showed

An outside test of the fixes to late data found it, on a real node. It came from the fix of [A20](a20-sites-behind-one-load-balancer-are-one.md), and no release had it.

A scraper got a new address, as 3 of its 10 targets were replaced without stale markers. Its old address was awaited. Another scraper's host died, and its `count()` alert had not paged after 300 s.

## The cause

A source had moved only if three quarters of its series turned up elsewhere.

## The rule, and the fix

A site whose hosts are heard elsewhere is not cut off. Once two have come from another address since the site's last request, the intake reports that it has left. Its silence is then believed until it is heard again.

A scraper that moves and keeps fewer than two targets looks like a site that has ended, and [is awaited](a58-hosts-that-are-a-whole-source-and.md).

## The tests

`TestASiteHasLeftOnceTwoOfItsMachinesComeFromElsewhere` and `TestASiteThatHasLeftIsNotAwaitedUntilItIsHeardAgain`.
