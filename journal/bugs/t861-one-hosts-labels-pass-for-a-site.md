# T861: a single host's labels pass for a site, so its death pages two hours late

Area: Late data

Harm: Lost pages

Cause: Hosts and sites

**This bug is open** for virtual hosts in an application's own metrics.

## Known issue

A host that is alone in its source and reports several virtual hosts in the label `host`, in other metrics than a well-known web server's, is taken for a site, so its death sends `TidemarkSourceSilent` and pages two hours late. Renaming that label avoids it.

## How it showed

An outside test of [T316](t316-a-site-whose-hosts-share-an-instance.md)'s fix ended a lone host, all of whose series had `instance="web1:9100"`. 1a1dfa2e paged on time. Now the host was awaited if it had sent any of these:

1. One scrape in several requests, of which one had only `cpu="0"` and one only `cpu="1"`.
2. `node_memory_numa_MemFree` with `node="0"` and `node="1"`.
3. `nginx_vts_server_requests_total` with two values of `host`.

## The cause

The labels that one request's series share were taken for the machine's, and two values of `node` or `host` in a request for two machines.

## The rule, and the fix

A label that some of a machine's series lack is a metric's. The intake remembers which labels have been on everything under a machine's name, and compares only those and the labels of `up`. Without `up`, it overlooks the first difference, since the rest of the first scrape may not have come. A `node` that is a bare number, on a series without a pod, names no machine within a request.

Counting only labels that are on several metrics was weighed. It needs no memory, but takes a disk's `device` for a machine's, and pages for a site whose hosts send one metric at a time.

The third case has the shape of a gateway that reports machines in `host` among its own series. Only the metric says what the label means. So `host` names no machine on a scraped series of nginx, Apache, Caddy, Traefik, HAProxy, Envoy or Varnish. We had first turned such a list down, because Telegraf puts the machine's name on those metrics. But it pushes them without an `instance`, or beside others that show the machines.

## Two histories

1. One exporter has `requests{host="a"}` and `requests{host="b"}` for two virtual hosts. Its machine dies, and must page.
2. A gateway has the same series for two machines. Its uplink is cut, and nothing must page.

The requests are the same bytes from one address, so addresses do not help here. See also [the other assumptions](../the-assumptions-that-are-left.md).

## The cost

A host that splits a scrape many ways can still pass for a site in the minute or so after a node first hears it.

## The tests

`TestTheLabelsOfOneHostsMetricsMakeNoSite` and `TestAWebServersVirtualHostsMakeNoSite`. `TestVirtualHostsMakeNoSite` is marked.

## The second reader's verdict

An outside test of the fixes to late data read the histories, at 754a05b2:

> Agreed for a host that is alone in its named source and uses an unknown metric. But "alone in its source" now understates the bug: A20 can give such a host a source of its own in a healthy fleet (T1141), where the same `host` values from other addresses show that they name no machines.

Since then, neither those names nor a `host` that is scraped from `localhost` make a site.

## What a machine's own metrics add

[Nothing](../one-host-or-many.md). The gateway of the second history may have a node_exporter too, and the machines behind it need not. So the doubt stays, and the host is awaited with a notice, since the other answer pages for every machine behind a gateway.

## A later verdict

A second reader agrees that a machine's own metrics add nothing here. A gateway with a node_exporter, which reports other machines in `host`, sends the same bytes as one machine with virtual hosts in an unknown metric, and they need opposite answers. Waiting with a notice is a choice, and the known issue states its cost.
