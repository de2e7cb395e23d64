# Fair turns were not enough

**Problem.** Queries get a node's cores a millisecond at a time, equally between tenants, so we expected a flood of huge queries to hurt only its sender. The benchmark's `flood-queries` said otherwise. With six nodes sharing 15 cores, the neighbours'
query p99 was 2.2 s and their writes took 5 s in the median. Turns order the queries of one process. Writes and the log take no turns, and each of six processes believed that all 15 cores were its own.

**A fixed cap** of an eighth of the cores for a tenant that floods was written first and never measured: it wastes an idle machine, and one thread for each node is still too many when six nodes share four cores.

**What a node can know** is how much of a turn its thread spent off the processor, from the thread's CPU clock. That one signal steers two limits, each cut by 30% or raised by 5% after every 20 ms of work:

- Floods, meaning more than three large queries of one tenant beyond a short sprint, or one query that has had every core for 300 ms, run at a pace that falls whenever they wait for more than a sixteenth of their time, down to a fraction of a core.
  This applies only on a node that other tenants also query. Prometheus's engine is paced too, by making it wait its turn when it moves on to the next series.
- All large jobs together use fewer threads while they wait for more than a quarter of their time, down to a fifth of the cores.

With the first, on a quiet machine with the servers confined to twice their need, the neighbours' p99 for queries and writes during the flood fell from 2,152 and 10,471 ms to 259 and 355, against 138 and 255 without a flood. For a flood of rules it fell
from 1,190 and 5,464 to 255 and 645. (One run each, the first on 15 cores and the second on 13.) The aim of 1.2 times the steady figure was still missed. One bug on the way: a large job's helpers all joined the queue before the job had used enough to count as
large, so the start of a flood put hundreds of turns ahead of everyone.

The second came from that steady figure, three times the unconfined one because of ordinary large queries. It was run alternately with and without, six nodes on 12 cores of a shared machine, at a tenth of the stand-in. p99 in ms:

| | One host's panel | 10,000 series | Busy cores on the whole machine |
|---|---|---|---|
| Every core | 131, 22, 19 | 265, 55, 79 | 22, 16, 15 |
| Fewer when crowded | 247, 10, 10 | 891, 39, 28 | 25, 12, 14 |

The machine was quieter in the two runs that it won, so the gain is likely and not proved. The first run shows the price: against other programs that never yield, fewer threads get less of the processor. The floor of a fifth is there for that.

**Overload** without any one tenant to blame (1,500 queries a second) used to queue without bound, and a third of the queries timed out. A node now has a fixed number of seats, and answers 503 first to the tenants that hold most.
