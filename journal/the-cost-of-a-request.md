# The cost of a request

Date: 2027-01-10. Status: current.

**Problem.** [The lane](the-lane.md) saves 14% on three nodes, but [at full size](where-the-time-goes-again.md) the row "Writes" went from 18.9 cores to 19.3. Serving requests was still a quarter of the profile.

## Why the row did not fall

We guessed that requests left the lane, or that sweeps were small. Neither was so: at the node that we looked at, 99.2% took the lane, about 110 in each sweep. These are seconds in the two runs' profiles of 30 s, on all 24 nodes:

| | First run | Second |
|---|---|---|
| Serving swept requests, without the heartbeats' survey | 434 | **346** |
| Of that, HTTP and the sockets, which the table counts as "network" | 137 | 80 |
| All that it counts as "Writes" | 546 | 535 |
| Of that, limits, which the first run did not have | 0 | 10 |
| Of that, applying | 152 | 164 |

**So the lane saved a fifth there, or three cores.** Two of them are in another row, and the third went on limits and slower applying.

## Where a request's 118 µs went

| | µs | Floor |
|---|---|---|
| Decompressing, decoding, hashing and encoding its 63 points | 37 | Rows |
| The survey for sites | 19 | 1.5 |
| Reading, asking its age, and answering | 12 | 9 |
| **The rest** | **50** | 4 |
| Besides: finding it in the sweep, and asking at the flush whether its sender still waits | 7 | 1 |

In the rest no line took over 1.6 µs. A request is touched three times, by the sweep, the flush and the ack, tens of milliseconds apart and on different cores. Each time it follows pointers through cold memory, and a lookup among 30,000 tenants is four misses in a row.
One node with one copy shows the same, with 30,000 tenants and the same rate of requests:

    tidemark-lab bench --nodes 1 --replicas 1 --partitions 64 --scale 0.6 --interval 9s --tenants 30000 --rules 0 --qps 0 --probes --tls --tokens --profiles DIR

## What each step gained

Four builds ran side by side on twelve cores of a crowded machine, for 20 s, three times. One process can be 15% slower than its neighbour in everything. So beside the µs of a swept request stands its ratio to those for points and the survey, which no step touched.

| Build, each with those above | µs, in each run that had it | Ratio | The flush, µs | The leader, µs | Median write, ms |
|---|---|---|---|---|---|
| Before (c8a3432e) | 151, 191, 128 | 2.63, 2.69, 2.25 | 3.0, 3.0, 1.8 | 13, 17, 12 | 124, 132, 112 |
| A request's contexts and timeout in one piece (c4e3b9f3) | 220, 126 | 2.56, 2.21 | 2.3, 2.4 | 19, 11 | 133, 110 |
| A trip fetches its memory ahead (a2871498) | 142, 123 | 2.39, 2.18 | 1.6, 0.9 | 15, 11 | 124, 111 |
| Cheaper maps, and no goroutine for each entry at the leader (2ee0ce1c) | 143 | 2.48 | 1.6 | 14 | 123 |
| Sweeps of one trip (f65b034e) | 138, 164 | 2.52, 2.47 | 1.5, 1.6 | 14, 18 | 110, 122 |
| Limits and flows found through the tenant, and one pool of decompressors (e297205e) | 170, 115 | 2.39, 2.12 | 2.1, 1.1 | 16, 12 | 190, 100 |

**Together they take 8 to 11% off a swept request, or 4 to 11% by the ratio, and 3 to 4% off the node.** Its cores went from 1.36, 1.66 and 1.10 to 1.30, 1.59 and 1.07. The first run ended at the shorter sweeps, which cost 1 to 4 µs more in finding requests and in Go's scheduler.
Fetching ahead is the clearest step. The others are each within the noise, and the leader's showed no gain. The shorter sweeps took 10 ms off the median write. We did not trace the one median of 190.
The pool of decompressors is for `--irregular`, where lost buffers were 6% of all bytes allocated. It was not measured there again.

## What lost

**One thread for all trips** cut a swept request from 164 µs to 142, since the intake's locks and maps stopped moving between cores. But the median write went from 134 ms to 243: that thread was two thirds busy, and answers queued behind requests.
It was a throwaway patch to `convoy`, which put trips in one line. Shorter sweeps try for the same without the queue.

Not tried: taking a request's age from the last sweep would spare a system call of 2 µs, but a write that follows a deletion closely would be refused. Reusing the forwarder's messages would spare 4% of the bytes allocated, but a local handler reads them in place.

## What stands in the way

**The floor of one read and one write was missed by far.** The rest is still 40 to 70 µs, by the run, with TLS and a token. Of that 14 were lookups by name before the last step took three away. Those of the token, the tenant, the usage meter, the listener and the heartbeats remain.
The remainder is a hundred small steps in twenty packages, each with a lock or a cold line. To lose those, each package would have to take a whole trip in one call.

## Formats

One node with one copy took 75,000 points a second with TLS and tokens. Small requests are a host's scrape, and large ones a relay's (`--relayed 1`). All twelve of a size ran side by side, three times. The figures are cores, and the new build has other work too, such as narrow tenants.

| | Small, 9bd76629 | Small, now | Large, 9bd76629 | Large, now |
|---|---|---|---|---|
| Remote write 1 | 0.32, 0.35, 0.33 | 0.22, 0.23, 0.23 | 0.20, 0.16, 0.19 | 0.17, 0.16, 0.17 |
| Remote write 2 | 0.34, 0.39, 0.38 | 0.23, 0.26, 0.27 | 0.29, 0.24, 0.25 | 0.24, 0.22, 0.23 |
| OTLP with gzip | 0.41, 0.46, 0.46 | 0.29, 0.33, 0.33 | 0.29, 0.24, 0.26 | 0.22, 0.20, 0.23 |
| Line protocol | 0.42, 0.47, 0.45 | 0.31, 0.37, 0.33 | 0.31, 0.27, 0.30 | 0.26, 0.22, 0.23 |
| Datadog | 0.46, 0.47 | 0.32, 0.38, 0.37 | 0.32, 0.37 | 0.30, 0.24, 0.27 |
| OTLP over gRPC | 0.92, 1.01, 0.98 | 0.57, 0.64, 0.62 | 0.35, 0.30, 0.33 | 0.25, 0.21, 0.23 |

None got slower. Datadog's first old run did not start, since that release lacks a setting that the benchmark makes. The later ones left it out.
Small requests over gRPC gained most, from [a server of our own](a-server-for-grpc.md), and are still the dearest.
OTLP and remote write 2 also looked up each metric's description in each request. One lookup now finds an agent's whole list. That was 15 µs in one profile of gRPC, and was not measured by itself.
