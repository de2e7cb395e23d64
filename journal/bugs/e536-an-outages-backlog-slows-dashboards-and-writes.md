# E536: an outage's backlog slows dashboards and writes

Area: Tenants, strangers and overload

**This bug is open.**

## Known issue

An outage's backlog slows dashboards and writes. No test shows it yet.

## How it showed

An outside test of f5a61808 met it, in a run of all of Harborlight.

The backlog takes dashboards' p99 to between 0.6 and 1.1 s: for about 35 s after the balancer's outage, and for 20 s once the killed nodes answer again. By its part's log, the largest tenant's was 0.5 to 2.8 s for two and a half minutes after the first. The slowest writes take 15 to 21 s, where 10 are promised, and memory doubles. The machines were over 40% idle in those phases as a whole.
