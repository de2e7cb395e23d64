# Finding sites

Date: 2027-01-09. Status: current. [What metrics say of a machine](one-host-or-many.md) now overrules the test by names.

Area: Late data

## The problem

A source was a header, or else the address that senders write to. With one load balancer and no header, which is the commonest set-up, one site's cut paged for all its hosts ([A20](bugs/a20-sites-behind-one-load-balancer-are-one.md)).

## The design

An intake takes a request's *origin* to be its sender's address. That is the first of `X-Forwarded-For`, or the connection's if the sender was given this very node. Without one, it is the usual external labels that all the request's series share. A label that has been on only a part of a request is a target's, and does not count.

An origin becomes a site once it has plainly shown three machines of its own: series of one job that differ in some name of the machine, and agree in none. They may be in one request. They may be in several if the origin is an address or names a place, which `zone` and `env` do not. A name that has changed address three times, with under ten minutes between changes, is nobody's own. That covers pools, and containers that every host of a fleet has.

This test is stricter than the one by which a [source is one host](bugs/t316-a-site-whose-hosts-share-an-instance.md), on purpose. A host with two exporters, pods or virtual hosts pages on time in the common source, and would not as a site.

**A site is followed in addition to its common source.** A partition counts a site's requests to both. A series has room for one source's number, so a site's shares its upper 15 bits with the common source's. A wait for the common source selects by those bits, and so has all the series that it had in 1a1dfa2e.

## The first design

Commit c4324a21 took a site out of the common source, and asked for only two machines. We had believed that this left every other sender as it was. But what remained had nobody to vouch for it ([T1140](bugs/t1140-what-sites-leave-behind-holds-the-tenant.md)) or to be awaited with ([T1144](bugs/t1144-a-sites-last-host-pages.md)), and a pool's series belonged to nobody ([T1142](bugs/t1142-a-pool-of-addresses-is-not-awaited.md)). Two names were also too few ([T1141](bugs/t1141-one-host-of-a-fleet-becomes-a-site.md)).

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

- **A site whose hosts come from another address has left,** and is not awaited ([T1143](bugs/t1143-a-scrapers-old-address-is-awaited.md)).
- **A delta changes source when its site is found,** which would mark it as shared for good, and make it wait for every silent source. Within one common source, only a habit of changing does that.
- **A site that gets a new address is a new source,** which was not awaited for 20 s. The simulation had an early watermark in 2 seeds of 2. See [P650](bugs/p650-a-site-cut-in-the-first-seconds-after-finalizing.md).

## The cost

- When a site really dies, its team gets `TidemarkSourceSilent`, and the hosts' pages wait for a release or the patience. So it is with a job that reports several hosts for over 20 s, and with a machine whose three or more pods or containers share its address and name no node.
- A site of three agents has a rhythm of its own, which one death can break. That page may then wait for a retry horizon.
- One pair of sources in 32,768 shares those 15 bits, so that one's dead hosts wait while the other is silent with all its sites. One pair of sites in 65,536 shares a number.
- An intake reads six more series of a request, and all of an origin's once a minute. It has 1 MiB more of hints. Neither was timed.

In the simulation, a host that dies alone in a site pages after 17 to 18 s, as does one just after the other site has changed its address.
