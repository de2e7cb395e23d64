# F520: a node that keeps crashing delays doubtful pages by three horizons

Area: Late data

**This bug is open.**

## Known issue

While a node crashes more often than once in a retry horizon, alerts about missing data, and the aggregates that a silent series could change, page up to 310 s late. The target is 120 s. Stop the node until it is repaired.

## How it shows

`verify --scenario crash-loop` kills a node every minute. Doubtful pages took 299 s at the 99th percentile, and 277 s in the simulation. At version 8 they took 110 s.

## The cause

It is the design. Each crash is rough time, and rough time that comes less than a horizon apart is awaited for three.

## Why it is not mended

Take two histories. In one a host dies as the loop begins. In the other it lives, tries once a minute, and each try meets the node as it crashes. No node records those tries, so the cluster sees the same in both.
The target asks for a page after the second try. That is a false page in the second history, which is [F14](f14-failure-at-every-try.md). It is not far-fetched: vmagent's longest backoff is a minute, and so is this loop's period. A sender that has failed once with a crash is in step with the next, and one try in three goes to that node.

An earlier idea was to hold, after one horizon, only the tenants with a series that has been silent since. That cannot help these pages, which are about just such series.

The brief ranks the false page above the late one. So we propose to settle this, and to set the target to three horizons and 50 s. Second reading: not agreed, so it stays open as a delay. The two histories look the same only while no node records the tries, and a load balancer's or a sender's own word could tell them apart.

## The tests

`TestACrashLoopDelaysADeadHostsPageNoMoreThanItsTarget` is marked as failing. `TestFailuresWithoutEndDelayAPageByThreeHorizons` asserts the bound that holds.
