# T316: a silent site is taken for one dead host if its hosts share an `instance`

Area: Late data

## How it showed

An outside test of late data gave each of a site's 20 hosts its own agent. All reported `instance="localhost:9100"`, and differed in `hostname`. The site was cut off for 25 s, and all 20 hosts paged.

## The cause

The silence of a source of one host is believed. "One host" meant one *target*, a hash of `instance`, `host` and `pod` that was made for routing series. [T495](t495-a-host-that-reports-its-pods.md) is the same mistake the other way round.

## The rule, and the fix

A source is one machine only if nothing in its requests shows two. `heartbeat/machine.go` alone decides that, from six series of each request, or [all](t653-a-site-behind-a-gateways-own-series.md) if those show only one:

1. `host`, `hostname`, OpenTelemetry's `host.name` and `k8s.node.name`, and `instance` without its port name a machine. A loopback name names none. `node` counts within one request.
2. Without a label for the host, two requests are of two machines if they begin with the same metric, job and instance, and differ in the labels that all their series share. That finds external labels of any name.
3. If nothing names a machine, each target is one, as before.

[T860](t860-hosts-with-pods-pass-for-one.md) and [T861](t861-one-hosts-labels-pass-for-a-site.md) were mistakes in steps 1 and 2, and changed them.

## What else was weighed

| Option | Why not |
|---|---|
| Await every source that names itself | T495's single host does, and would page two hours late |
| Count senders' addresses | HAProxy gives none by default. One host has several behind NAT, and a site only one |
| Take all common labels for the machine's name | A host that sends each metric in a request of its own would be many |
| Ignore `instance` beside `host` and `pod`, as the pod's address | Written, and taken out: a relay that tags all a cluster's pods with its own name would be one host, and page for each |

## What is left

Labels cannot always tell. `queue_depth{instance="x", name="a"}` and `{instance="x", name="b"}` in one request may be two queues of a host that has died, which must page now, or two cloud services behind an exporter that is cut off, which must not. They count as one machine. That is [assumption 9](../../docs/watermark.md#what-the-promise-assumes), to which a second reader agreed for a lone exporter.

Step 2 compares the requests that one node gets, so it misses hosts that each keep to a node of their own.
`influence.safe` still takes `sum by (instance)` for one sender's series. With a shared `instance`, it does not await a host that has never been seen.

## The cost

1.2 µs for each request, and 128 KiB for each node. The fix waits for cluster version 10, because two releases would give one host two numbers, which is two hosts. For the same reason, a lone host that dies in the minute after finalizing is awaited as a site is.

## The tests

`TestASiteWhoseHostsShareAnInstanceIsAwaited` ended with an early watermark in 3 seeds of 3 before, and in none after. One of those hosts that dies alone pages after 17 to 18 s, before and after. `TestASourceOfSeveralMachinesIsKnownAsSuch` has the other ways to label a site.
