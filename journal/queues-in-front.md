# Queues in front of Tidemark

Date: 2027-01-09. Status: current.

Area: Late data

## The problem

A sender with a fixed number of connections falls behind as soon as answers get slower, and nothing fails. If it serves many tenants, each one's first late request comes after its watermark has passed. [T291](bugs/t291-a-gateways-backlog-on-slow-disks.md) got 42 to 45 false pages that way from answers of under 2 s.
So the evidence must come from other tenants, or from the node itself. Yet one tenant must not be able to hold another, and among 30,000 some hundreds are always late by their own fault.

## The options

| Option | What came of it |
|---|---|
| Await a stream whose age grows | Kept, for senders that fall behind alone. By itself it is too late: a tenant's ages went 0, 45 and 95 s, and it paged before the second |
| Make time rough while a node is slow | Not built. Rough time delays every absence by three horizons though nothing may be queuing, and gives up on a queue that is longer. It also changes how logs are applied |
| Judge in the partitions, which hear all intakes | Not built. A partition sees few of a gateway's tenants, and neither addresses nor the time that answers take |
| **Each intake infers the queue, and holds its tenants as far back as that reaches** | Chosen. The wait is in proportion to the queue, has no upper end, and is an ordinary backlog to the partitions |

[The cases](../docs/formats/watermark-cases.md#queues) have the rules. Old points alone prove nothing, so the intake compares a target with itself, and only one that it has seen on time.

## Both sides

The simulation has three nodes, and 20 to 30 tenants with one host each behind a gateway and two that write by themselves. Each row is three seeds. A run stops at the first watermark that passes a point still to come. Delays are those of a dead host's page.

| Fault | Early watermarks, before | After | Delay during the fault, before | After | A minute after it |
|---|---|---|---|---|---|
| Writes take 1.9 s for 3 minutes | 3 of 3 | 0 | | 141 to 142 s | 16 to 17 s |
| Writes take 6 s | 3 of 3 | 0 of 20 | | 142 to 175 s | 16 to 20 s |
| 13% too little throughput for 8 minutes | 3 of 3 | 0 | 16 s | 41 to 45 s | 16 to 17 s |
| The gateway's own link is slow | 3 of 3 | 0 | | 81 to 92 s | 16 to 17 s |
| Requests time out in the queue, some as a node has them | 0 | 0 | 17 to 180 s | 51 to 107 s | 16 to 17 s |
| Writes take 0.4 s, and nothing queues | 0 | 0 | 16 to 17 s | 16 to 17 s | |
| Writes take 1.5 s, and nothing queues | 0 | 0 | 16 to 17 s | 41 to 42 s | |
| Two of three, or three of 16, other tenants lag by themselves | 0 | 0 | 16 to 17 s | 16 to 17 s | |

The ordinary faults of `TestFleets` are as they were. These are the 99th percentiles of pages on aggregates and missing data, for one seed:

| Scenario | Before | After |
|---|---|---|
| `churn` | 16.8 s | 16.8 s |
| `quick-restart` | 103.5 s | 103.5 s |
| `short-pause` | 106.5 s | 106.5 s |
| `balancer-down` | 161.5 s | 161.5 s |
| `balancer-down-no-url` | 156.5 s | 156.5 s |

With 30,000 tenants at one intake, 300 that lag behind a load balancer hold nobody. They hold only each other if they share an address, and everybody if the node is slow. `BenchmarkQueues` takes 1.6 ms for a second with 3,000 requests in good health, 7.5 ms with 300 tenants behind, and 59 ms with all behind. What the partitions spend on 3,000 holds a second was not measured.

## What went wrong on the way

- **Clocks that are set back together look like a queue,** once their timestamps have passed the old ones. `TestFaults` found alerts held for over 200 s. A target is now dropped from the sample when its time goes back, and a leap of over a horizon counts only if it goes on growing.
- **That second rule hid a real queue** when writes took 6 s, since every target then leaps. It does not apply while the node is slow.
- **A steady queue at the load balancer's address was taken for a habit** while probes still timed out. No queue settles while it has a cause.
- **Two retries after two outages looked like a sender that loses ground.** If it had ended since, its tenant waited three horizons for its next request: seed 10 of `TestCutSources`, and 22 of the mixed faults. A leader now takes that prolongation back while retries are awaited.

## What is left

A queue must show before the watermark passes it. Our first story of a slow link had a gateway that sent each node a request every 4 s, and lost 0.3 s each second. In two seeds of three, the watermark passed a point before any node had seen three tenants behind. With twice the requests it never did, and the test has that rate.
The two histories are these. Two tenants come 10 s late through a load balancer, the nodes are well, and a third tenant's host is silent. Either the three share a gateway, or the two have troubles of their own and the host is dead. That is [assumption 10](../docs/watermark.md#what-the-promise-assumes). A second reader agreed only in part: a queue without any late request leaves no evidence, but three tenants and a quarter is a chosen threshold. So the rest is [an open bug](bugs/t721-a-queue-of-few-tenants-pages.md).
