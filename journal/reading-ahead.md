# How does the loss of one node cost its bystanders nothing?

Date: 2027-01-10. Status: current, but the budget of dashboards' checks [has been replaced](waiting-gives-way.md).

Area: Late data

**Problem.** A lost intake holds every tenant for a retry horizon, since any of them may have had a request there. Each rule was then evaluated at least twice:
in an early pass, which checks every series for gaps, and again once the watermark had passed. Early passes have 6% of a node, so with thousands of tenants their pages queue.
On 24 nodes something is lost far more often than on three.

The aim was that the loss of up to a tenth of the intakes holds no tenant as a whole, and starts no early passes.

## Why the watermark still waits

Take two histories. In one a host starts during the loss, is in breach for its first scrapes, and sends them to the lost node. It tries again a minute later. In the other there is no such host.
For that minute the cluster sees the same in both. A window that is committed meanwhile loses the page of the first, which is about a host's *own* values, and which came before.

| Option | Verdict |
|---|---|
| Commit the windows of rules on single series, and let aggregates and recorders wait in a lane | On paper: it loses the page above. It also splits and joins a lane of nearly every group at each loss |
| The same, with a sweep for the series that have a gap | The same loss. [The sweep](the-sweep-for-gaps.md) also took 1.9 GB of 23.7 in the heaps of 24 nodes |
| Commit, and evaluate again when a new series turns up late | Not built. A committed window cannot be taken back |
| Run the plain query in the place of an early pass, and replay only if it has a result | Safe, but each window is still read twice |
| **The same, and keep the result for the window's own evaluation unless a write has come late** | Kept |

So the tenant's watermark stands as before, and no exposure is new. What has gone is the cost of standing.

## How it works

A held group reads each window when it would have been due, with the priority of a current window (`rules/read_ahead.go`). An alerting rule whose results are empty, and which has no alert, is *quiet*. It has no early pass.
When the watermark gets there, its windows are committed without a query.

That needs to know that no late point has come since. Each partition notes, for the few tenants that have had one, when a write last came later than the lateness (`watermark/on_time.go`). A request that may be stored and has no answer yet counts too.
Such a tenant's results are dropped, and its early passes run as they did.

Nothing depends on how many nodes are lost, so a zone's loss gains as much. Recording rules, their readers, and rules that are too large for a batch work as before. So do the holds of which a tenant is told, since only a replay names the series that are awaited.

Our first version kept one list of quiet rules for each hold. With a loss each minute a hold never ends, so a rule that had once had a result never came back.

## When a zone goes dark

[At full size](a-zone-at-full-load.md) a dark zone made the intakes slow, and their hold for all tenants stopped the partitions' clocks. No window came due, so no early page came for 165 s. Three things have changed since. None has been measured at that size.

- **An outlook's limit goes on while a crowd holds the clock** (`watermark/crowds.go`). Every gap from there on is awaited, as in rough time. So a series that lacks nothing may page.
- **A node with the rules of 200 tenants or more reads ahead even if writes come late.** Only a rule whose newest window has a result gets an early pass. Those readings are *unsure*, and no window is committed from them.
  The price: a breach that lies wholly in late points, and is over by then, pages when the hold ends and no sooner.
- **Dashboards' checks for late series have a budget** of 20,000 series a second on each node. They had taken 11% of the cores, and joining the troubles of an outlook, which was quadratic, another 8%.

## The oracle

The simulation notes each window that is read ahead while one of its tenant's points is still to come, and demands that it is read again. [That check is new](changed-tests/windows-that-are-read-ahead.md).

## Results

One run each, old and new, on six nodes that shared 14 cores with other work. One node was killed each minute. The shares are of another node's profile.

    tidemark-lab bench --scale 1.2 --tenants 30000 --rules 100000 --qps 60 --nodes 6 --zones 3 --probes --fill 2m --range 2m \
        --incidents 60 --warmup 35s --duration 35s --scenario crash-loop --scenario-duration 110s --profiles DIR

| | 375ddd35 | Reading ahead |
|---|---|---|
| Early passes and their scans | 4.3% | 0.1% |
| Reading ahead, without its scans | | 3.1% |
| Pages about values, median and latest, in health | 39, 44 s | 36, 39 s |
| The same during the losses | 33, 53 s | 35, 45 s |
| Cores in health, and during the losses | 6.8, 8.2 | 5.4, 7.0 |

The machine was busier in the old run, so the cores cannot be compared. One node in six that keeps starting again is most of their rise. Those pages have a `for`, and there were only 3 and 8 of them. None was false or lost.

`TestALossEachMinuteAmong24NodesDelaysNoPageAboutAHostsOwnValues` holds the simulation to 10 s. The cores of 24 real nodes under such losses have not been measured.
