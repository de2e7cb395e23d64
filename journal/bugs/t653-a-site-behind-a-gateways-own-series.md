# T653: a silent site is not awaited if its requests begin and end with the same target

Area: Late data

## How it showed

In an outside test with a real Prometheus, a site's 40 hosts were scraped through one gateway with `honor_labels`. Each request began with a metric of the gateway's, and ended with its `up`. The uplink was cut for 45 s, and all 40 paged.

## The cause

Only the first and last series of a request were compared, so the source seemed one host.

## The rule, and the fix

It is [T316](t316-a-site-whose-hosts-share-an-instance.md)'s: a source is one machine only if nothing in its requests shows two. That fix read six series, and so still missed a few hosts among many series of the gateway's own. Now a sample can only prove that there are several. While it shows one, and the same as the source's last request, every series is read.

A failed request of this kind still names one target. That excuses no other series, since only a target that has always come alone is ruled out.

## The cost

A request of 100 series from a source of one machine takes 19 µs in `BenchmarkMachineOf`, where it took 1.2 µs. Sources of many machines are settled by the sample. It needs cluster version 10, as T316 does.

## The test

`TestAFewHostsAreFoundAmongAGatewaysOwnSeries`.
