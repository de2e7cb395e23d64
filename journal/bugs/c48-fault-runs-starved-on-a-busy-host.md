# C48: the fault runs were starved on a busy host

Area: Checking the fixes

**The test's senders were late.** The program has not changed. Why they stalled for so long is inferred, and one window could not be settled.

## How it showed

In the full CI of 4cfbd8c9, every earlier stage passed, and `make test-faults` failed in nearly every run. It was ended after 12 minutes with four runs still going.
Of the 34 failed runs that left a report, 33 had early watermarks, and 14 had false pages, 37 in all. Even `healthy` had early watermarks, before any fault.

## The cause

The stage ran one cluster for each of the 32 cores, and the senders and checkers of all those runs share one process. At five times true speed the lateness is 4 s, and that process held scrapes back for 5 to 10 s.
A sender that is so late without having been turned away is [outside the promise](../../docs/guarantees.md), and the checker excuses none of it, as in [the earlier case](../crowded-cores.md).

The stage was started twice more, to measure the machine, and stopped each time. Within a minute 24 of 32 runs had broken a promise. With 8bdc62b0, which had passed this stage twice before, 23 of 32 had within 45 s.
In both, the machine was 7–17% idle, and its host took 5–26% of the cores' time. That share was not measured in the run that failed first.

## The fix

`make test-faults` runs one cluster for every three cores. `FAULT_RUNS` sets another number. No run's limits, timing, workload or seed has changed, and nor has the checker.

The first run with that change passed in full, though the host took up to 35% of the cores' time as it began.

## What it cost

The stage took 13 minutes on 32 cores, where it used to take 6, and its limit is still 60 minutes, which a machine with few cores may now exceed.
The nodes are also crowded less by accident, so a bug that needs starved nodes has fewer chances to show here.

## What failed first

Starting the stage again unchanged, and with the older commit, as above. Neither was counted as a result.

## How it was attacked

A second reader traced the records of the first failure, by comparing each scrape's `Left` with the end of its window plus the lateness.

- **`healthy`.** The report's first violations lack a scrape of each of three hosts, taken at 2.8 to 3.0 s. The watermark had passed them in an answer at 8.030 s. Their first requests left the test at 8.033, 8.344 and 8.515 s, and each was acknowledged within 0.4 s. No node had seen them.
- **The false pages.** The 37 pages belong to 29 windows. Each of the 29 has a scrape of which no byte had left the test when the lateness ran out. In 17, no other scrape of the window was outstanding.
- **The other 12 windows** also have scrapes that left in time, and were acknowledged late. In 11 of them, some late scrape was not waiting for any request that had left.
- **One window is not settled.** In `real-balancer-and-sender`, a request left at 71.0 s, the test saw its 204 at 80.5 s, and the host's next scrape waited behind it. The window lacked one point. That fits an answer that lay unread, as seen in the earlier case. If a node held the request that long and let the watermark pass, it is a bug.
- **The times.** All 29 windows end within two spells of the wall clock, of 7 s and 4 s, in runs with different faults. That points to what the runs share.

The records cannot show when a node read a request or answered it, since there was no packet capture. A window names how many points it lacked but not which, so a late scrape does not prove that nothing else was missing.
Nor do they show why the process stalled. The host's share alone does not explain 10 s; garbage collection, or a wait for the recorder and its disk, may have added to it.
The other early watermarks, three missed pages, and the cases of `writes-stalled` and `not-visible` were not traced.

Nothing that was traced shows a bug of the system, and the older commit fails alike. The change excuses no violation, so one that comes back with three cores for each run must be traced afresh.
