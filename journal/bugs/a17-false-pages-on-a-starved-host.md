# A17: a benchmark on a starved host sent 205 false pages

Area: Late data

## How it showed

Our own [benchmark of 25 million series](../figures-of-0.3.md#a-sixth-of-harborlight) had 205 false and 76 missed pages while its host withheld 11 cores. It was cut off after 420 s, and only its last lines were kept. So those very pages can never be traced.

## What was tried

Each run had `--probes`, and 1a1dfa2e ran beside a build with the fix of [T291](t291-a-gateways-backlog-on-slow-disks.md). The first four rows also killed a node. Each cell is one run unless it says otherwise.

| Load | Fault | False and missed pages, 1a1dfa2e | With the fix |
|---|---|---|---|
| 500,000 series, six nodes | The nodes run for 3% of 190 s, by signals | 0, 78 of 78 | 0, 75 of 78 |
| The same | So they do, and the senders for 8% | 0, 76 of 78 | 0, 78 of 78 |
| The same | All share one core with busy loops of higher priority | 0, 78 of 78 | 0, 78 of 78 |
| 50,000 series, three nodes | The nodes run for 3% of 130 s, and the senders for 8% | 0, 0 of 75 | 0, 0 of 75 |
| 24,000 series, three nodes | Every sync takes 0.2 s more for 130 s, and 100 tenants share three connections | **7**, 0 of 96 | 0, 0 of 96, in three runs |

Our mistake was to start the first six runs together on four cores. Their 36 nodes had no idle core even after the fault, and had not caught up when they were stopped 20 minutes later. Why they stayed overloaded was not traced.

## What was traced

**All seven false pages were T291, and so the product's.** Their points waited for one of the benchmark's connections, behind other tenants' slow writes. No write failed. Each watermark was 16 s old with an empty `held_by`, though the nodes were storing points 30 to 57 s late. The rule that broke: silence is believed only if nothing that the cluster can see explains it.

**Starvation alone paged nobody falsely,** in eight runs. Our earlier guess, that starved senders did it, got no support.

**The benchmark counts as missed every page that has not come when it stops.** The runs that were stopped while overloaded missed nearly all of theirs. Those that got their cores back missed none, and their slowest pages took 226 s on 1a1dfa2e and 260 s with the fix.

## What changed

Nothing in the server beyond T291, so there is no further cost. The benchmark now writes a false page's requests and watermark to `evidence.txt` when it hears the page, and likewise for a page that is overdue. It notes its own pauses there, and counts false pages in its lines of progress.

## The tests

`TestPromises/slow-nodes` in test/faults is the table's last row. It took 287 to 333 s. Its last page came 137 to 182 s after the disks were well, of the 240 s that the benchmark allows, and 166 s after on 1a1dfa2e.
`TestEvidenceIsOnDiskBeforeTheRunEnds` has the evidence.

## How it was brought back

The earlier runs paused processes that had time to spare. These gave each a share of the processor time that it had been using, for 125 s, and then killed a node. They had 500,000 series, three nodes and 32 partitions. Each cell is one run.

| Share of the senders, and of the nodes | `--write-requests` | False pages, 1a1dfa2e | 2cd29d4a |
|---|---|---|---|
| 25%, all | | 0 | 0 |
| 30%, all, without probes | | 0 | 0 |
| 65%, 80% | | 0 | 0 |
| 30%, 35% | | 0 | 0 |
| All, 25% | 300 | 0 | 0 |
| All, 30% | 48 | 0 | 0 |
| 80%, 55%, with 300 tenants | 48 | 0 | 0 |
| All, 50% | 48 | **21** | 0 |
| All, 50% | 16 | **4** | 0 |

**It took slow nodes and a pool of connections that had run out.** All 21 were for points that were queued in that pool. In those that we read, a request waited for a minute, met the killed node, and waited for another. The watermark held only for the requests that had waited once.

The fix of T291 holds for twice a queue's length, which covers that. We did not take it out to confirm this. It fell short for longer queues, which is [T1380](t1380-a-retry-that-passes-a-long-queue-again.md).

The last row had one missed page on 2cd29d4a. Its tenant's relay was still four minutes behind when the run ended, and the watermark named it.

Whether the first run's pool ran out can no longer be known, and no run of its size has been repeated on a starved host.
