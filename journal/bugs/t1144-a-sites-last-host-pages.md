# T1144: a host with its own agent paged when its whole site was cut off

Area: Late data

## How it showed

An outside test of the fixes to late data found it, on a real node. It came from the fix of [A20](a20-sites-behind-one-load-balancer-are-one.md), and no release had it.

A site had a load balancer's name to itself, a scraper, and a database with its own agent. All were cut off for 150 s. The database paged after 128 s.

## The cause

With the scraper taken out, the common source had one host, whose silence is its own page.

## The rule, and the fix

[A site is followed in addition to its common source,](../finding-sites.md) which thus keeps its several hosts. When all of it falls silent, the notice names the common source, and to release that releases its sites.

## The tests

`TestALoneHostIsAwaitedWithTheSitesOfItsSource`.
