# One admission controller

Date: 2027-01-08. Status: current, but the window of surges [has been replaced](spare-capacity.md), and so has [the new epoch after a lag of 4.5 s](slow-handshakes.md).

Area: Tenants, strangers and overload

**Problem.** Writes, queries and rules each had a feedback loop of their own, and none knew of the others. After a minute without a load balancer, four nodes on two cores refused 37,342 writes while taking writes had only a fifth of their time.
The window of writes followed how fast they finished, so other work that slowed them also closed it. All rules together were paced by what had been usual, which a hold makes very little. And the one signal, the pressure, reads 0.9 on a node that is 80% busy and on one that is drowning.

**Design.** The probe now also says how *long* runnable work waits. That delay is about 1 ms at 70% busy, 5 ms on full cores, and 50 to 400 ms in an overload. Each class has a window that shrinks to a guarantee at its own delay,
and those delays halve from class to class ([the table](../docs/sharing.md#when-the-processors-are-short)). The controller keeps no state, so it has nothing to recover from, and nodes that share cores agree without talking.

It replaced the window by Little's law, the narrower one for surges, the bounds on starting queries and rules, and the pacing of all rules and of all backfill as classes. **Pacing a tenant's flood and booking retries stay:** the first must act long before a node is full, and the second acts on senders.
So the package is no shorter. `TestTheProcessorsGoToTheClassesInOrder` runs the controller on a model of shared cores, against strict priority.

## What we rejected, and what went wrong

- **One bucket of tokens, spent in order,** was not built. It needs true costs, and a node with few writes would spend on old windows what its neighbour on the same cores needs for writes. Rates also overshoot, since a write's cost comes a flush later. Windows limit themselves.
- **The same slope for every class** (feb482b8) failed in the model: dashboards kept 14% of the cores while current windows waited. The longer each turn waits, the more work must be under way to fill the cores, so the upper classes open faster. Dashboards then kept 3 to 5%.
- **Guarantees by the cores that a node may use** (until 3f086199). Two of six nodes on six shared cores each took two for catching up. Guarantees now go by the processor time that the process has lately had.
- **Having long jobs yield after each turn in an overload** (af68f01d) gained nothing: the worst half-minute was 92% of the best with it and without.
- **A slow heartbeat passed for a pause.** With 30,000 tenants at 83% busy, a zone that returned after a surge brought the cluster down, with the controller in place. Writes had 5% of the time, ticks 20%, outlooks 17% and heartbeats 12%. Building a heartbeat took over 4.5 s,
  which began a new epoch, which made work for every partition. A pause is now measured by a goroutine that does nothing else, an overloaded ruler fetches outlooks only every 5 s, and a follower opens its replicas at the pace of catching up.
  These went in together, and that exact run was not repeated. Ticks and heartbeats still wait for nothing, and still cost more in trouble.
- **Pacing had no end** (C670), and **early passes could starve within a tenant** (C671). A second reader found both.

## A busy intake keeps its heartbeat

An intake that could not read its requests within 3 s fell silent, refused everything from 6 s on, and was kept busy by the retries. Now it repeats its last heartbeat with an age, for up to 15 s. That heartbeat is still true, so nothing new enters the log,
and the partitions' clocks wait. The price is that one slow intake delays every page by up to twice its lag. A lag of over 4.5 s still begins an epoch, since health checks lie unread too.
Our first version began that epoch before the wait, and so ignored every answer for as long as the lag lasted. Sending a new time with a hold on all tenants would have needed a new kind of hold in the log. Only scenarios and simulations show what this gains.

## Small clusters

**One run each**, side by side, on a machine whose other cores were busy. The old code is d4e525f4. No answer was wrong, and no page false or missed. All have 2,000 tenants.

| The controller by itself | Old | New |
|---|---|---|
| 4 nodes on 2 cores, 71% busy, `balancer-down`: writes refused afterwards | 37,342 | 0 |
| 3 nodes with a core each, `--scale 0.4`, `surge`: the worst and best half-minute, in points a second | 10,276 and 258,348: **4%** | 206,942 and 268,720: **77%** |
| The same: writes refused, and seconds until they were as before | 174,793, over 54 | 4,226, 8 |

With the ruler's [own changes](calm-in-trouble.md), that surge had 92% and no write refused. 39 queries ran into the client's limit of 10 s and were not refused.

| With both, about 80% busy | Old | New |
|---|---|---|
| `pause=6`: seconds until writes, dashboards and windows were as before | 10, 0, 91 | 10, 0, 89 |
| `slow=0.2` | 0, 0, 0 | 0 for windows. Writes and dashboards had a bad stretch in the run's last seconds, which we did not trace. |
| `balancer-down`, `--irregular` | Not run | **Missed:** 144, 146, over 150, with 12,348 writes refused |

The last row cannot meet 90 s as it is: the watermarks wait a retry horizon after the senders are back, which was 110 s after the outage, and the windows then take 40 s.

| Neighbours' p99 in ms, 3 nodes on 3 cores, `--scale 0.3` | Queries: old, new | Writes: old, new |
|---|---|---|
| Steady, on 1.66 and 1.60 cores | 83, 77 | 104, 115 |
| `burst-unlimited` | 81, 62 | 102, 105 |
| `flood-queries` | 73, 81 | 116, 116 |
| `flood-unlimited` | 79, **121** | 168, **216** |
| Three such floods in a row, in another run | 63, **110**; 73, 72; 38, 43 | 116, **264**; 119, 117; 84, 84 |

**A tenant's first flood of points now slows its neighbours more than it did.** Probably that is because a surge's window is wide until the delay rises. Bounding one flood by the old window (ec5d3e70) also slowed a large tenant in `TestNoTenantIsPacedForBeingLarge`, and came out again.

## 30,000 tenants and 400,000 rules

Three runs each of d4e525f4 and c7c83722, alternately, five scenarios side by side on 32 cores that ran nothing else. The new code has the ruler's changes too. The first old run was disturbed by its host, and is left out.

    tidemark-lab bench --scale 0.3 --tenants 30000 --rules 400000 --qps 10 --fill 2m --range 2m --interval 14999ms --probes \
        --serve-arg=--memory=4GiB --write-requests 6000 --warmup 30s --duration 15s --cpus CORES --scenario SCENARIO

**We gave the runs too little time.** Each was stopped 1 to 88 s after its trouble, so they say nothing of recovery within 90 s, and we did not record how busy the nodes were, or the verdicts on answers and pages.

| Six nodes | Old | New |
|---|---|---|
| On four shared cores, `kill` for 40 s: dashboard p99 in ms | 377, 535 | 172, 267, 261 |
| The same, after it | 420, 400 | 201, 265, 269 |
| `pause=6`: dashboard and write p99 after it | 341 and 845, 629 and 1,208 | 173 and 266, 261 and 400, 200 and 276 |
| `balancer-down`: dashboard p99 meanwhile | 703, 671 | 174, 174, 199 |
| With a core each, `surge`: the worst half-minute, of the best | 70%, 37% | **36%, 49%, 61%** |
| `zone`: writes refused | 0, 0 | **1,875, 33,857, 6,034** |
| `zone`: write p99 in s | 4.0, 1.5 | **8.1, 26.6, 12.9** |
| `zone`: dashboard p99 in s | 2.7, 1.1 | **Over 1% were refused** |

**Both targets are missed on nodes of one core, and a lost zone is worse there than it was.** The cause is not known. The nodes had sized their pools of workers for 32 cores before they were confined.
One later run of `zone`, with later fixes, and with pools sized for 8 cores, was 67% busy before the loss and refused no write in the 45 s that we watched. Its dashboard p99 was 2 to 3 s, with delays of up to 680 ms in bursts.
On six shared cores, one `surge` had 89% and refused no write while it lasted.

## The same load again, with the later fixes

Three runs each of d4e525f4 and 3c495e61, alternately, with the latter's benchmark. Three clusters of six nodes ran side by side, on cores of their own once loaded, among 32 cores that ran nothing else.

    tidemark-lab bench --tenants 30000 --rules 400000 --qps 10 --fill 2m --range 2m --interval 14999ms --probes \
        --serve-arg=--memory=4GiB --write-requests 6000 --incidents 0 --warmup 30s --duration 25s --victim 5 --binary BINARY ...

The data was in memory. **The host took processor time from the first run of each build:** the cores waited 4,722 s in all in the old one, and 1,789 s in the new one. In the other four they waited 2 to 83 s.
The first old run was stopped 17 s into `zone` on one core, and before the other two scenarios had begun, so it is in no table. It had been 90% busy in health, with a write p99 of 30 s, and 29,618 writes went unanswered.
The first new run is in brackets. No answer was wrong and no page false, but no incident was cued, so a missed page could not show.

| `zone`, a core each: `--scale 0.3 --recovery 100s` | Old | New |
|---|---|---|
| Busy in health | 62%, 70% | (69%), 59%, 65% |
| Writes refused | 0, 0 | (0), 0, 1 |
| Writes unanswered, those to the killed nodes included | 154, 424 | (823), 229, 673 |
| Dashboard p99 in health, ms | 184, 414 | (337), 151, 432 |
| Dashboard p99 without the zone | 670, 1,304 | **(5,870), 2,484, 3,859** |
| Write p99 without the zone | 1,109, 1,050 | **(5,384), 2,209, 4,950** |
| Seconds until writes were as before | 16, 18 | **(51), 89, 28** |
| The same for dashboards | 38, 11 | (46), 52, 0 |
| The same for windows | Over 100, twice | (59), 62, 62 |

**The refusals are all but gone, but a lost zone is still slower than it was on nodes of one core.** Only the new code had recovered within 90 s. In all but the last run, some writes waited for a connection inside the benchmark.
Four cores were left for a load that took 3.5 to 4.2 in health. These are shares of one surviving node's processor time in the first 30 s, with what each function calls:

| | Old | New |
|---|---|---|
| Serving other nodes (`rpc.runHandler`) | 8%, 9% | (17%), 15%, 15% |
| Of that, scans (`scan.Serve`) | 4%, 5% | (8%), 7%, 8% |
| Early passes (`evaluateEarly`) | 4%, 7% | (7%), 7%, 9% |
| Parsing rules (`parseSource`) | 19%, 8% | (6%), 10%, 7% |
| The watermark's `tick` | 9%, 10% | (8%), 9%, 9% |
| Taking writes (`remoteWrite`) | 7%, 7% | (6%), 5%, 6% |

No one function explains it. Our guess is that early passes, the lower class, still get too much while dashboards wait.

| `zone`, two cores each: `--scale 0.7 --recovery 60s` | Old | New |
|---|---|---|
| Busy in health | 39%, 42% | (42%), 37%, 41% |
| Dashboard p99 in health, ms | 79, 87 | (132), 66, 111 |
| Dashboard p99 without the zone | 557, 504 | **(628), 811, 577** |
| The same in the minute after | 1,137, 409 | (186), 263, 434 |
| Write p99 without the zone | 536, 596 | (563), 760, 676 |
| Writes refused | 0, 0 | (0), 0, 0 |
| Seconds until writes were as before | 20, 17 | (0), 37, 45 |
| The same for dashboards | 39, 14 | (0), 39, 45 |

**The target of 200 ms is missed, and at a lighter load than its 55%,** which we had guessed too low. Windows were still late when the 60 s ended, in every run.

| `rolling`, six shared cores: `--scale 0.3 --recovery 30s` | Old | New |
|---|---|---|
| Busy in health | 73%, 77% | (76%), 67%, 73% |
| Write p99 in health, ms | 156, 155 | (157), 133, 139 |
| Write p99 while it rolled | 695, 647 | (214), 262, 253 |
| Their ratio | 4.5, 4.2 | **(1.36), 1.97, 1.82** |
| Oldest window, s | 137, 32 | **(18), 19, 19** |
| Dashboard p99 while it rolled | 282, 231 | (82), 107, 109 |
| Writes refused or unanswered | 0, 0 | (54), 0, 0 |

**Both targets of a rolling restart are met,** that for writes narrowly. The run in brackets was stopped while its last node restarted, which is probably why 54 writes went unanswered.

## False pages

None of the runs on small clusters had one, so the 241 of an earlier overload were not seen again and could not be traced.
