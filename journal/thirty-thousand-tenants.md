# What 30,000 tenants cost, in health and without a zone

Area: Tenants, strangers and overload

**Problem.** With 30,000 tenants and 400,000 rules, [a lost zone](admission.md) took dashboard p99 to 577 ms or more, and to seconds on nodes of one core. The target is 200 ms at 55% busy.
No one function explained it. Many things cost a little for each tenant, and a node has 120,000 tenant-partitions: at that count each read of a record is a cache miss.

All runs here have six nodes in three zones with a core each, and the benchmark on two more. The machine's other 24 cores ran other work.

    tidemark-lab bench --scale 0.4 --tenants 30000 --rules 400000 --qps 10 --fill 2m --range 2m --interval 14999ms --probes \
        --serve-arg=--memory=4GiB --write-requests 6000 --victim 5 --cpus 12/13/14/15/16/17 --scenario zone

## Ticks

Each tick read every source of every tenant. Now each tenant has an *appointment* in one flat array, and a tick reads only the tenants that were heard, whose time has come, or all if an intake or the way has changed.
**Invariant:** a tick passes over a tenant only if looking would change nothing. A twin that always looks at all is the oracle of `TestPassingOverTenantsChangesNoDecision`.
We also played 300 of its random histories on the code before and after: every snapshot, outlook and watermark had the same bytes.

A tenant's inherited ceiling was looked up in a map of each rough span, which was 12% of a node without a load balancer. Tenants now have a number, so there is one lookup for all spans.
