# Finding sites

Area: Late data

## The problem

A source was a header, or else the address that senders write to. With one load balancer and no header, which is the commonest set-up, one site's cut paged for all its hosts ([A20](bugs/a20-sites-behind-one-load-balancer-are-one.md)).

## The design

An intake takes a request's *origin* to be its sender's address. That is the first of `X-Forwarded-For`, or the connection's if the sender was given this very node. Without one, it is the usual external labels that all the request's series share. A label that has been on only a part of a request is a target's, and does not count.

An origin becomes a source once it has plainly shown two machines: series of one job that differ in some name of the machine, and agree in none. They may be in one request. They may be in two if the origin is an address or names a place, which `zone` and `env` do not. All else stays in the common source.

This test is stricter than the one by which a [source is one host](bugs/t316-a-site-whose-hosts-share-an-instance.md), on purpose. In each, doubt leaves things as 1a1dfa2e had them. A host with two exporters, pods or virtual hosts pages on time in the common source, and would not as a site.

Only the name is new, so notices, releases, patience and the census work as they did.

## Options

Only the first was built. The others were turned down by reading.

| Option | For | Against |
|---|---|---|
| **Origins of several machines** | No new state in the log | Each intake learns by itself |
| Every address is a source | Nothing to learn | A fleet of agents fills the 1,024 sources, and each request becomes a report to eight partitions |
| Await by the address tag that a series has | The common source stays whole | The tag has 11 bits, is cleared for good when the address changes, and knows no labels |
| Any label that a request's series share | No list | A Collector's batch often has one `namespace`, whose end would then be awaited for two hours |
| Join the hosts that share a request | Needs neither address nor label | A scraper that flushes every 5 s and scrapes every 15 s shows three groups. Intakes would see different ones and name them differently, so series would seem to roam, and not be awaited at all |

## What it took besides

- **A restarted intake counts a site's first request to the common source,** which then falls silent. A doubt whose series have all turned up in a source of the same entrance now ends without a retry horizon.
- **A pool of addresses** would make every series roam. An address to which a series returns is no site's.
- **A site that gets a new address is a new source,** which was not awaited for 20 s. The simulation had an early watermark in 2 seeds of 2. See [P650](bugs/p650-a-site-cut-in-the-first-seconds-after-finalizing.md).

## The cost

- When a site really dies, its team gets `TidemarkSourceSilent`, and the hosts' pages wait for a release or the patience. So it is with a job that reports several hosts for over 20 s, and with a machine whose pods share its address and name no node.
- A site of two or three agents has a rhythm of its own, which one death can break. That page may then wait for a retry horizon.
- An intake reads six more series of a request, and all of an origin's once a minute. It has 1 MiB more of hints. Neither was timed.

In the simulation, a host that dies alone in a site pages after 17 to 18 s, as does one just after the other site has changed its address.
