# The promise check of the lane

Date: 2027-01-10. Kind: record. Status: current.

Area: Checking the fixes

A second reader, who had written neither [the lane](the-lane.md) nor [resting connections](resting-connections.md), read both and ran them on real processes, with seeds that had not been used. The machine's 32 cores had a load of 30 to 320.
No point was lost, doubled or given to another tenant, no request hung, and no page was false. L6 broke by [V900](bugs/v900-resting-connections-all-woke-at-once.md), which is fixed.
A batch of runs with forced sweeps missed the promises of time on a machine that we had overloaded. Every run of a checker is below, and none was repeated after a failure.

## The second checker

Each is `test/promises/check.py STORY --seed SEED`. A plus marks 280b95df with the fix of V900 on top. The upgrades are from 9bd76629.

| Commit | Seed | Story | Faults | The crowd's writes; requests swept | Result |
|---|---|---|---|---|---|
| 71f981d7 | 71901 | `storm --crowd` | 13 | 356,018; 315,993 | Held |
| 71f981d7 | 71902 | `upgrade --crowd` | 21 | 350,529; 305,592, by either release | Held |
| eb3e15b0 | 71905 | `guards` | 1 | | Held |
| eb3e15b0 | 71906 | `overlap-slow` | 0 | | Held |
| eb3e15b0 | 71907 | `revoked-paused` | 3 | | Held |
| eb3e15b0 | 71908 | `revoked-lag` | 3 | | Held |
| eb3e15b0 | 71909 | `crowded` | 0 | | Held |
| 280b95df+ | 71910 | `storm --crowd` | 12 | 287,706; 196,151 | Held |
| 6fb3b5d2 | 71912 | `upgrade --crowd --seconds 180` | 14 | 298,913; 249,565, by either release | Held |
| 6fb3b5d2 | 71913 | `five --seconds 180` | 11 | | Held |

The stories without a crowd are too light to be swept. Those with one have TLS and tokens.

## The first checker

Each is `tidemark-lab verify --seed SEED --series 20000`. We did not read the lane's counter in these.

| Commit | Seed | Flags | Points | Real pages | Result |
|---|---|---|---|---|---|
| 71f981d7 | 71903 | `--duration 2m --faults kill,pause,isolate,restart,stutter,cut-link,kill-all,refuse,starve` | 1,398,840 | 97 | Kept. It never got to `starve` |
| eb3e15b0 | 71904 | `--scenario upgrade --pairs` | 1,244,170 | 72 | Kept |
| 280b95df+ | 71911 | `--duration 2m --items --varied` | 1,527,840 | 140 | Kept |
| 6fb3b5d2 | 71914 | `--duration 2m --speed 1 --prometheus bin/prometheus --faults kill,pause,isolate,restart` | 447,800 | 27 | Kept. It got only to `isolate` and `restart` |

## Forced sweeps, which failed

We tried to add two runs to CI in which nodes always sweep, and the lane's counter must move: `intake-paused` with seed 1, and a minute of mixed faults over TLS with seed 31. A first run of each was ended early, to free the machine.
We then started twenty of each within 40 s, on 18 shared cores and at low priority. That was our mistake: the machine's load rose from 30 to over 400.

| Run | Passed | Failed | Ended by us, unjudged |
|---|---|---|---|
| `intake-paused` | 5 | 1 | 14 |
| The mix over TLS | 3 | 17 | 0 |

Sixteen broke `not-visible` and nine `writes-stalled`, and none any other check. The cases that we read were queries refused with "more work than it can do in time", and writes that met the sender's 2 s.
That looks like starvation, but **it is not shown**, since no run without forced sweeps went beside them. They were not repeated, and are not in CI. The next step is four at a time, each beside such a control.

## Odd requests

A throw-away client kept 300 to 1,300 connections, each of which wrote for six tenants. A token was replaced and revoked every two seconds, and the load fell for a quarter of the run, so that sweeps stopped and began again.
Among its line protocol and remote write were requests that were pipelined, chunked, compressed, large, split at any byte, cut short or abandoned, and some with `Expect`, long headers, a wrong tenant, no token, a bad point or a new series.
It checked each answer against its request. At the end it read every point, each of which named its request, and required that none of a refused or half-sent one was there.

| Commit | Nodes | Writes acknowledged | In the lane | Result |
|---|---|---|---|---|
| 71f981d7 | Three | 75,259 | 48,334 | Right |
| 71f981d7 | One, with TLS and the race detector | 30,877 | 19,757 | Right |
| 71f981d7 | Three behind HAProxy, which shares its connections. One is paused for 7 s | 60,478 | 45,987 | Right, but 1,092 answers were 503 without `Retry-After`. Those that we looked at were HAProxy's own, which had no server yet |
| 280b95df+ | One, with TLS and the race detector | 46,337 | 29,868 | Right |
| 280b95df+ | Three, with limits on series and points, and 11 reshardings. One gets SIGTERM | 63,057 | 38,558 at the other two | Right. 15 requests lost their connections, of which the first four were at the stop |

Beside the third, a real Prometheus wrote in both versions of remote write. All its 41,661 samples came back, in each tenant. An earlier run of that gave the same for 48,744, before our own client crashed, as it did in one run of the next section.

In twelve rounds with forced sweeps, 60 senders hung up on writes at a paused node, their points were stored at another, and the series were deleted. None came back when the node woke. We did not check how many of those writes it took by the lane.

## Watermarks

With a lateness of 1 s, one node of three was paused six times for 2.5 s, while all were asked for watermarks. None passed any of the 17,468 writes, in two runs, that had been sent in time and took longer than that.
**This proves little.** A build whose `CatchUp` ignores resting connections passed too. Presumably the sweep beats the heartbeat, or the pause holds the watermark anyway. Three tests in `internal/api/writeloop` do fail for that build.

## Memory

Besides V900's runs, on 6fb3b5d2: a node of 256 MiB with 10,000 agents reached 217 MiB while both its peers were paused for 15 s. One of 192 MiB with TLS reached 149 in a burst of half-sent writes.
It kept only 1,800 connections. The likely cause is that the first thousand do not rest on a calm node until they write again, and are charged its whole budget.

If far more agents send in the same instant than the budget can serve, some lose their connections while their writes are under way, and must retry. That was so before: of 8,000 at a node of 256 MiB, about one write in six did, and one in four on 71f981d7.

## What was not checked

The stories named `real-*`, since neither vmagent nor a Collector was at hand. More than 11,000 connections at a node. OTLP and Datadog's formats in odd requests.

Two fault runs that force their writes through the lane are in d38051dc, and were taken out again. So CI has no fault run that is known to reach the lane. Play them four at a time, beside controls that are not swept.

## After the last fixes

Another reader ran `tidemark-lab verify --duration 100s` once each on ab0b15be: seed 27011, seed 27012 with `--pairs --varied`, and seed 27013 with `--items`. All three kept all six promises, through kills, wipes, cuts, full disks, floods and resharding.
They had 2.2 million acknowledged points, 28,270 queries and 293 true pages. In two, almost no window was evaluated for a minute of the faults, and the longest delay was 122 s.
Each had about 7,100 series, which is too light for the lane. Backups, deletions, buckets, upgrades, real senders and the limits that need true speed were not checked.
