# G205: one named host that ends delays the aggregates and records of other hosts

Area: Late data

**This bug is open.**

## Known issue

If each host has an `X-Tidemark-Source` of its own, one that ends for good is awaited like a site. Until it is released, or for two hours, the tenant's aggregates and records are 90 s later, and those that read its series wait. Name sites, and not hosts. No test shows it yet.

## How it showed

An outside test of ab4d43b7 found it. A web host ended, and a punctual database's `sum(lag) > 5` paged after 107 s, where f5a61808 took 17.

## The cause

It is the price of [believing a source's name](../a-name-is-believed.md). To undo that would bring back U701's false pages, which are worse.
