# The cost of a request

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
| The survey for sites | 20 | 1.5 |
| Reading, asking its age, and answering | 12 | 9 |
| **The rest** | **49** | 4 |
| Besides: finding it in the sweep, and asking at the flush whether its sender still waits | 7 | 1 |

In the rest no line took over 1.6 µs. A request is touched three times, by the sweep, the flush and the ack, tens of milliseconds apart and on different cores. Each time it follows pointers through cold memory, and a lookup among 30,000 tenants is four misses in a row.
One node with one copy shows the same, with 30,000 tenants and the same rate of requests:

    tidemark-lab bench --nodes 1 --replicas 1 --partitions 64 --scale 0.6 --interval 9s --tenants 30000 --rules 0 --qps 0 --probes --tls --tokens --profiles DIR

## What each step gained

Four builds ran side by side on twelve cores of a crowded machine, for 20 s. One process can be 15% slower than its neighbour in everything. So beside the µs of a swept request stands its ratio to those for points and the survey, which no step touched.

STEPS

## What lost

**One thread for all trips** cut a swept request from 164 µs to 142, since the intake's locks and maps stopped moving between cores. But the median write went from 134 ms to 243: that thread was two thirds busy, and answers queued behind requests.
It was a throwaway patch to `convoy`, which put trips in one line. Shorter sweeps try for the same without the queue.

Not tried: taking a request's age from the last sweep would spare a system call of 2 µs, but a write that follows a deletion closely would be refused. Reusing the forwarder's messages would spare 4% of the bytes allocated, but a local handler reads them in place.

## What stands in the way

**The floor of one read and one write was missed by far.** The rest is still some 55 µs with TLS and a token. Of that 14 were lookups by name before the last step took three away. Those of the token, the tenant, the usage meter, the listener and the heartbeats remain.
The remainder is a hundred small steps in twenty packages, each with a lock or a cold line. To lose those, each package would have to take a whole trip in one call.

## Formats

One node with one copy took 75,000 points a second with TLS and tokens. Small requests are a host's scrape, and large ones a relay's (`--relayed 1`). All twelve of a size ran side by side, three times. The figures are cores, and the new build has other work too, such as narrow tenants.

FORMATS
