# A20: sites behind one load balancer are one source, so one site's cut pages

Area: Late data

Harm: False pages

Cause: Hosts and sites

**This bug is open** for sites that are not found.

## Known issue

One site's cut pages if the load balancer sets no `X-Forwarded-For`, and the sites differ in none of the usual labels, such as `site` or `cluster`. So does that of a site of two hosts whose system exporters never share a request, or of one whose hosts each write from an address of their own or keep changing address, as behind a pool or a pair of scrapers. `X-Tidemark-Source` avoids all of these.

## How it showed

A review of the documents of 1a1dfa2e found it. All of a tenant's senders behind one load balancer were one source, so the sites that got through vouched for the one that was cut off.

## The rule, and the fix

Many hosts of one sender that stop together are not believed. From cluster version 10 on, a sender that plainly has three machines of its own is also followed by itself, as `lb from 192.0.2.1` or `lb from cluster=eu`. [Finding sites](../finding-sites.md) has the design, the options and the costs.

## What is left

Two relays without an address or a label can be told apart only by which hosts share a request. That is evidence, so no two histories are claimed. The design page says why it is not used.

Two hosts are a site once a request has both their system exporters, and no stale marker of one. A renamed host can pass for that ([T1445](t1445-a-renamed-host-stays-a-site.md)).

## The tests

`TestOneOfTwoPrometheusServersBehindALoadBalancerIsAwaited` has real servers, with and without addresses. `TestOneOfTwoSitesBehindALoadBalancerIsAwaited` has agents behind two routers, one of which dies alone and pages after 17 to 18 s. `TestOneMachineStaysInTheCommonSource` guards the other side. `TestSitesWithoutAnAddressOrASiteLabelAreToldApart` is marked.
