# T1140: what sites left of the common source fell silent, and held pages

Area: Late data

## How it showed

An outside test of the fixes to late data found it, on a real node. It came from the fix of [A20](a20-sites-behind-one-load-balancer-are-one.md), and no release had it.

Beside a scraper behind a load balancer, two hosts' cron jobs pushed one point each, 25 s apart. The load balancer's source was then awaited, and a `count()` alert had not paged after 300 s. The same happened when one host with its own agent and two workers died.

## The cause

A site was taken out of the common source, so it no longer vouched for the rest.

## The rule, and the fix

[A site is followed in addition to its common source.](../finding-sites.md) A partition counts each of a site's requests to both.

## The tests

`TestASiteVouchesForTheRestOfItsCommonSource`.
