# A lane for plain writes

Date: 2027-01-10. Status: current.

**Problem.** After [sweeps](sweeps.md), a request of 63 points with TLS and a token still cost its intake 212 µs. Its points were about 40 of those, and its one read and one write 21.
[At full size](where-the-time-goes.md), serving swept requests was over a third of all processor time. No function stood out but the heartbeats' survey.

## Options

| | For | Against |
|---|---|---|
| A second write path, which gives an unusual request back to the handler with its bytes | A prototype without tokens, TLS, fairness or time-outs saved 13 to 16% | Each step of the intake needs a twin, or a test for when it is not needed. A request that is served afresh is charged twice, its deltas look like a retry, and its undated points get another time |
| Run the `http.Handler` on the sweep's stack | No second parser | The request, its headers and the routing are 33 µs |
| **A second front door, and one intake that can pause** | The rules are written once, and nothing crosses between paths once a request is registered | The intake's own lookups stay |

We began to build the first, and counted a dozen conditions that would have had to stay true beside the code that they guarded. One more step was added to the intake while we worked.

So the lane replaces only HTTP. `writeloop` parses the head into a `rest.Head`, `access` and `writeapi` judge that by the functions that the handler uses, and the same `Intake.Accept` stores it.
Whatever they would refuse, or would have to wait to judge, goes to the handler before a byte has left the buffer. The connection is still unseen then, so `CatchUp` waits for it on either path.

`Accept` returns once, where it would wait for the flush, and the acks call it again (`intake/pause.go`). A write so needs no stack while it waits, and `convoy` lost its coroutines (they are in 375ddd35).
A step may still block anywhere: it keeps the goroutine, and the rest of its convoy goes on in another. Limits, the scheduler, the budgets and the time-outs are therefore what they were.

A write makes three system calls, where it made six. One `epoll_wait` tells a whole sweep of hang-ups, and its answer is used for 250 µs. The request's age is asked for once, before the read.

## What each step gained

Three nodes with 128 partitions took 270,000 points a second with `--probes --tls --tokens`, without rules or dashboards. Seven builds ran side by side on a quiet machine, on four cores each, six times for 25 s.

| Build | Cores, in each run | Mean | Against the row before |
|---|---|---|---|
| Before (8db04168) | 1.89, 1.92, 1.81, 1.76, 1.76, 1.72 | 1.81 | |
| The lane (521f635d) | 1.75, 1.75, 1.67, 1.61, 1.65, 1.56 | 1.67 | **−8%** |
| Other work (17b3fb89) | 1.77, 1.72, 1.72, 1.59, 1.65, 1.59 | 1.67 | |
| [Resting connections](resting-connections.md) (86805d67) | 1.75, 1.77, 1.65, 1.59, 1.69, 1.54 | 1.67 | None. The benchmark has few |
| A slow convoy stays together, stacks grow once, and small things (f6d80d86) | 1.69, 1.69, 1.66, 1.57, 1.57, 1.53 | 1.62 | −3% |
| Huge pages for the heap of these 3 GiB nodes (e3a78c01) | 1.59, 1.64, 1.64, 1.49, 1.53, 1.49 | 1.56 | −3% |
| The last, with each request taken through all its stages alone | 1.67, 1.77, 1.59, 1.57, 1.58, 1.51 | 1.62 | +3%, so the stages stay |

That is 14% in all. A write's p99 went from 109–132 ms to 106–110. Nodes of 10 GiB had huge pages already, and gain 11%, by subtraction.

A 24th of Harborlight with rules, dashboards, TLS and tokens (`test/cost`, one run, side by side on twelve shared cores) took 3.97 cores on 375ddd35 and 3.45 on 280b95df, which has other work too. HTTP and admission fell from 0.54 to 0.33.

One node on one core, which was offered more than it could take, stored 114,000 to 168,000 points a second before and 102,000 to 204,000 after. It was ahead in five of the six pairs.
The queue was in the benchmark, so that run says nothing of refusals.

## Formats

One node with one copy took 75,000 points a second with TLS and tokens. Small requests are a host's scrape, and large ones a relay's (`--relayed 1`). The figures are cores, of 375ddd35 and then of this work.

| | Small, in turns | Large, side by side |
|---|---|---|
| Remote write 1 | .34 .31 .33, then .29 .26 .26 | .17 .17 .16, then .17 .16 .15 |
| Remote write 2 | .37 .34 .33, then .30 .28 .27 | .20 .20 .19, then .17 .19 .18 |
| OTLP with gzip | .43 .38 .41, then .37 .34 .35 | .22 .23 .20, then .21 .22 .20 |
| Datadog | .50 .44 .45, then .42 .39 .39 | .30 .31 .30, then .30 .31 .27 |
| Line protocol | .60 .52 .55, then .54 .46 .47 | .40 .42 .39, then .38 .39 .36 |
| OTLP over gRPC | .76 .69 .75, then .75 .66 .68 | .27 .27 .26, then .24 .27 .23 |

**Small requests over gRPC are the dearest, at twice the cost of the same over HTTP/1.** They are not swept. `net/http` passes each through four goroutines, which with the scheduler take two fifths of the node.
A lane for them needs [an HTTP/2 server of our own](a-server-for-grpc.md). Among large requests the line protocol is the dearest.

## How far from the floor

These are microseconds for a request of 63 points, from one profile of each build on a busy machine. The later steps are not in them, and the floors are estimates.

| Stage | Before | The lane | Floor | What stands in the way |
|---|---|---|---|---|
| Reading and answering, with TLS | 50 | 29 | 16, without TLS | TLS, and the call for the request's age |
| HTTP, the token and the route | 33 | 17 | 2 | Three lookups in the catalog, each on cold memory |
| Admission, limits, budgets, usage and registration | 43 | 47 | 2 | Some twenty lookups by tenant, in maps that each have a lock |
| Decompressing, decoding, hashing and encoding | 41 | 42 | 19, with applying | Each series is parsed and hashed. Only rows can spare that |
| The survey for sites | 40 | 39 | 1.5 | It belongs to the heartbeats |

**The prototype's 15 µs for HTTP and admission were missed.** It left out most of the third row. The next step there is one record for each tenant, found once, which holds its state in the limiter, the scheduler, the budgets and the meter.
Rows fit in at `Intake.decode` and `write.begin`, which both paths call, and need nothing of the lane.

## What went wrong

- The first build left a request with an empty `Content-Type` to the handler, and Go's client sends that. The test of a crowded node found it, once it counted the lane's requests and not the swept ones.
- We expected the coroutines' cold stacks to be much of the intake's own time. They were not: the third row did not fall.
- A convoy that had taken 5 ms used to give each of its tasks a goroutine. The profile at full size shows that this was common, and on a starved node growing those stacks was 3.5% of the profile. Now one slow step does that, or 20 ms in all.

## Under faults

`TestTheLaneAndTheHandlerAnswerAndStoreAlike` plays the same seeded requests on both paths, in five formats, with bad tokens, limits, conflicts, slow commits and new leaders. It compares the answers, what the intake was told and what was stored.

**The runs of `make test-faults` are too light to be swept**: the counter of the lane stayed at 0 in the one that we looked at. So we also ran some on a build whose sweeper always takes the node for crowded, and parks a connection after one write.
Nearly half of its writes took the lane. Twelve runs passed on it, each at the first try: seeds 1, 2, 3, 11 and 25, `intake-paused`, `overload`, `tenant-refused`, `late-intake`, `pauses-in-a-row`, `lagging-partition` and `rolling-restart`.
None had TLS.

A program with the tag `faults` now does the same if `TIDEMARK_ALWAYS_SWEEP` is set, and [nine of CI's runs](changed-tests/nine-runs-take-the-lane.md) set it.

**The first such switch (d38051dc) was itself broken.** It ignored a connection's count of writes to park, which is also how a sweep gives away what is no write. So a connection whose client had closed it was read, parked and read again for ever, and `CatchUp` waited for it.
`seed-1` showed that beside a control which passed: all three intakes fell silent, and refused every write from then on. No node without the switch can do that. It may be why 18 of 26 forced runs once failed, but their evidence is gone.

With the switch mended, on a machine with a load of 80 to 180:

| Runs | With the lane | Control, at the same time |
|---|---|---|
| The nine, on the build of that hour | Seven passed. **`seed-2` and `seed-3` had stalled writes**, and the second one read that got no complete answer in time. Most came in the same 15 s of both, when our own benchmark began on their cores at a higher priority | None |
| Those two again, and `fan-out` | Passed | Kept every promise |
| `three-failures` | **Seven writes stalled**, as twelve benchmarks began on its cores. The slowest took 7.0 s | Passed. Its slowest took 7.7 s |
| The nine, with narrow tenants and the changes of [the next page](the-cost-of-a-request.md) | All passed | None |

In no run was a point lost, an answer wrong, or a page false or missed. The controls of the nine fail the check that the lane was used, as they should.
