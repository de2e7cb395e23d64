# What 30,000 tenants cost, in health and without a zone

Date: 2027-01-08. Status: current.

Area: Tenants, strangers and overload

**Problem.** With 30,000 tenants and 400,000 rules, [a lost zone](admission.md) took dashboard p99 to 577 ms or more, and to seconds on nodes of one core. The target is 200 ms at 55% busy.
No one function explained it. Many things cost a little for each tenant, and a node has 120,000 tenant-partitions: at that count each read of a record is a cache miss.

Unless they say otherwise, the runs have six nodes in three zones with a core each, and the benchmark on two more. The machine's other 24 cores ran other work.

    tidemark-lab bench --scale 0.4 --tenants 30000 --rules 400000 --qps 10 --fill 2m --range 2m --interval 14999ms --probes \
        --serve-arg=--memory=4GiB --write-requests 6000 --victim 5 --cpus 12/13/14/15/16/17 --scenario zone

## Ticks

Each tick read every source of every tenant. Now each tenant has an *appointment* in one flat array, and a tick reads only the tenants that were heard, whose time has come, or all if an intake or the way has changed.
**Invariant:** a tick passes over a tenant only if looking would change nothing. A twin that always looks at all is the oracle of `TestPassingOverTenantsChangesNoDecision`.
We also played 300 of its random histories on the code before and after: every snapshot, outlook and watermark had the same bytes.

A tenant's inherited ceiling was looked up in a map of each rough span, which was 12% of a node without a load balancer. Tenants now have a number, so there is one lookup for all spans.

Ticks fell from 1.84 s to 0.41 s of a node's 29 s in health. Most of what is left is one cache miss for each tenant that is heard. `BenchmarkPartition` hides those misses, since one partition fits in the cache.

## A hold of all tenants

| What a node did | What it does now |
|---|---|
| While any sender was awaited, early passes ran *every* rule, to tell the tenant what would fire. Nobody is told before 90 s, and a lost zone's waits end after 20 s if the hosts live. | Only the last pass before a notice could be due does that. The others run the quarter of the rules that can page early. |
| It gathered those rules from all nodes in JSON every 10 s, with an outlook for each tenant. | There is nothing to gather until then. |
| A sleeping rule cost an outlook every 3 s, to find that nothing had been written. | None is fetched while the owner partition hears no sender of the tenant. |
| It fetched each held tenant's outlook every 10 s all the same. | Every third of a retry horizon, which the early pass's own usually covers. |
| It read each held tenant in the owner partition every second, and looked each healthy one up five times a second. | A tenant rests until its window is due. Beyond 1,500 on a node, held tenants take turns. **So the end of a hold is seen up to 5 s later.** |
| A third of the readings went to a dead node first. If the others took over 100 ms, all replicas were asked. | Nodes that answered go first, and the hedge follows how long answers take. |

An earlier idea was to let a held rule sleep until something that it awaits could change. Most of these rules awaited nothing: they ran for the notice.

## Bursts

Processor profiles were flat, and did not show the tail. An execution trace did, summed by goroutine over each 100 ms. Go polls the network only when it has nothing to run, or else every 10 ms, and what that poll wakes joins the global queue.
So a hundred runnable goroutines of a millisecond each stop every call for 100 ms, and a dashboard needs several calls in a row.

| Burst, on one node | Length | Now |
|---|---|---|
| A new leader parses the groups that have come due | 100 to 250 ms, each second | Each stands back for the network first. Parsing is a third cheaper: `BenchmarkParse` took 1.27 and 1.32 ms, and then 0.82 and 0.88, once usual YAML was scanned only once. |
| 62 early passes start before the delay has risen | Likewise | At most eight on two cores |
| The catalog's snapshot, marshalled into a buffer that doubles up to 150 MB | 1.1 s, and a dashboard of 841 ms | One group at a time, into a buffer of the right size |
| The balancer sorts all tenants three times | 70 ms every 3 s | Sorted once for each version |
| The history's survey reads every tenant's outlook | 250 ms every 10 s | A hundred at a time. With 5,000 tenants on a node, it can miss a wait of under 25 s. |
| All tenants are looked at as intakes are lost, and in the two ticks after | 150 ms, three times | Once |
| A restarted node takes the groups in its old snapshots for overdue, and has each tenant's wait explained | A quarter of that node for 20 s | It asks about one group in each partition first. |

## The collector

With 1.1 GB live in 7 million objects, marking takes 1 to 1.4 s of processor time. On one core that is spread over 2 to 5 s of every 20, and the slowest dashboards fall there.

| Tried | Result |
|---|---|
| Huge pages for 3 GiB of the heap, on three of six nodes side by side | No gain: 17.0, 15.9 and 15.9 s of processor time in 30 s, against 17.9, 15.3 and 15.5. A trial, not committed. |
| Letting twice as much garbage gather | A node of 4 GiB is already near its memory limit, so the goal hardly moved. Likewise. |
| A group's rules share their equal matchers, labels and annotations. A source holds its pauses, and names are interned. | Kept. Parsed rules had 2.9 million of the objects. |
| Heartbeats' reports encoded by hand | Kept. They were about a tenth of the garbage. |

On a small node that was full for a moment, only one dashboard could be under way, though it mostly waits for other nodes. Now four can, until the delay is 64 ms.

## Results

**These are single runs, and the changes went in together.** We kept a loaded cluster and played scenarios on it in turn, with 20 dashboards a second. The machine's speed drifted: one load took 3.2 cores, and with later code 4.5.
The run of 3650af9d had other programs on its cores, so it overstates the gain. [Earlier runs](admission.md) of older code had 577 and 811 ms at 39% busy.

| `zone` | Cores | Busy | Dashboard p99 in health and without the zone, ms | As before after, s: writes, dashboards, windows |
|---|---|---|---|---|
| 3650af9d | One each | 66% | 653, over 1% refused | 78, 63, over 130 |
| With the cheaper ticks and holds | One each | 75% | 422, 2,570 | 79, 79, 69 |
| 53cf0cd7, with most bursts gone | One each | 72% | 239, 569 | Watched for only 60 |
| cebd2269 | Two for each zone | 48% | 67, **93** | 57, 53, 59 |
| With the last change below | Five, of which two are lost | 58% | 40, **234** | 60, 48, 65 |

The last row loads the survivors as 65% would if a third were lost. **The target's 55% lies between those two rows, and was not run.** In both, p99 was 230 to 270 ms after the zone's return, while old windows caught up.

- **A rolling restart,** at 54% of six shared cores, took write p99 from 95 to 150 ms. The oldest window was 17 s, and no write failed.
- **The surge's** worst half minute was 81% of its best, with 53cf0cd7 at 72% on a core each. Every refusal was retryable, but 5,517 writes went unanswered, and windows were still late after 100 s. On the final code, at 49% with two cores for each zone, it was 96%: no write was refused, 1,234 went unanswered, and all was as before after 64 s.
- No page was false in any run. The seven that were due on the new code came, five of them after a zone's hold.

### Missed: the return of the load balancer

After a minute without it, six nodes on four shared cores, 72% busy before, **had not recovered in 130 s.** They refused 40,000 writes, write p99 was 32 s, and the oldest backlog kept growing. On three cores, which they fill in health, it was worse. No other scenario was run at 85%.

All 30,000 tenants come back late at once. Ticks are then slow to commit, so every intake repeats a report and holds for nearly every tenant each second, is taken for lost, and refuses writes, which makes more holds.
Taking writes had 8% of a node, and heartbeats, ticks and outlooks about 40%. The benchmark's 6,000 connections were all in use too.

We then had an overloaded node ask about each held tenant only thrice in a retry horizon, and stop answering a caller that has gone. The figures above include that, so it is not enough.
What is left to try is a bound on what one heartbeat carries: beyond some thousand holds, an intake would ask for rough time, which costs the same for any number of tenants.

### Also left

- A restarting node spends 6 s of its 20 in `CheckFormats`, by the collector's log. It decodes the catalog and every entry twice.
- Once a minute the balancer polls every tenant's usage in JSON, which takes its node 250 ms.
- C6, C34 and C53 were not tried again.
