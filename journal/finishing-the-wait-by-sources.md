# Finishing the wait by sources

Date: 2027-01-08. Status: current.

Area: Late data

[Waiting by sources](waiting-by-sources.md) left three kinds of false page, five missed targets, and a cost that nobody had measured. Finalizing has [its own page](bugs/f423-an-outage-as-the-upgrade-is-finalized.md), and so have [floods](bugs/x6-handshake-flood-holds-all.md#at-version-9-it-is-a-bounded-delay) and [the crash loop](bugs/f520-a-crash-loop-delays-pages-by-three-horizons.md). [A second reader](#how-it-was-attacked) mended five faults.

## A sender that keeps to a cut-off node (P14)

The node sees the sender fail, but can tell no log. To the other nodes, that is the record of a host that died as a node went dark, and such a host must page within 150 s. So we had settled it, and the story `late-split` failed.

That argument is right, but the two demands are made of different senders. The 150 s are promised behind a load balancer, and a load balancer sends nobody to a node that is not ready. A sender can keep to such a node only if it chooses its nodes itself, and each source's record says whether it does.

**When a node is lost that may still be running, a tenant that writes straight to it and to others has the series that stop with it awaited.** It is the doubt of a lost zone, with the same notice and remedies. It ends when the node is back, removed, declared dead, or known to have ended. Tenants behind a load balancer, and the times of lost zones, are as they were.

| Option | Why not |
|---|---|
| Await such series for every tenant | That is version 8, where one pod held aggregates for as long as a node was dark |
| Also await them after a node was killed | The commonest fault would withhold pages from every fleet without a load balancer ([F18](bugs/f18-a-host-that-died-with-a-node-never-paged.md)) |
| The cut-off node redirects its senders | Clients drop their token across hosts, or take a 307 for final. Both lose points |
| It tells the others through `--external-url` | These senders have no load balancer |
| Go by a firewall's rejection alone | It would mend the story, and not a link that drops packets |

At first every source without a proxy's header counted. But a load balancer that passes on TCP adds none, and Kubernetes gives it several names, so a dark node would have withheld pages there too. Where probes are answered, a source that goes from node to node is now taken to use the load balancer.

None of the options in the table was built. The price is that lifelines and witnesses, about 300 lines, now outlive version 8. And a host of such a tenant that dies with a dark node is named in a notice, and pages only after `node dead`. That goes for all of the tenant's hosts, if only some write straight to nodes.

`TestOneSenderThatKeepsToANodeWhichIsCutOffIsAwaited` has an early watermark in 6 runs of 6 without the doubt. The story `late-split`, unchanged and with the seed that had failed, now holds on real processes.

## More than 64 sources

We looked for a way to merge the overflow that errs towards waiting, and found none that is cheap. A bucket of sources is heard if any is, so it hides the one that is cut off. To await every silent series of an unfollowed source is safe, but a team that gives each host a source of its own would get each dead host's page two hours late.

So the bound is now 1,024, and the work was to make that affordable:

- Sources are sorted, at the intake and in the partition, and each has its own list of doubts. A tick had been quadratic in a tenant's doubts, and a count of series had compared each series with each source.
- **The merge is on the reader's side.** Over 64 silent sources become one trouble that awaits any source's silent series. That errs towards waiting, and the notice still has every name.
- A tenant that is full forgets its sources of one host once a minute, since their silence is not awaited anyway. So hosts cannot keep a site out for good.

A tenant with over 1,024 sites of several hosts still has some that are not followed.

## A rolling restart failed probes

We put HAProxy in HTTP mode (`inter 1s fall 5`, `option redispatch`) before three nodes, restarted them in turn, and logged each failed probe. All failed in the second after a start, with a 503 from the node itself. It was back before HAProxy had dropped it. Writes that came then waited for it and succeeded, but `/-/ready` answered at once. We had suspected the rule that distrusts an answer from a node which the prober cannot reach, and that never came up.

A probe now waits for a starting node as a write does. Health checks do not.

| Twelve restarts, 15 s apart | The watermark's greatest lag, which is 16 s in health |
|---|---|
| Before | 130 s, and still rising. It stood from the fifth restart on |
| After | 16 s. No write failed |

## One quick restart

`verify --scenario quick-restart` allows 110 s, and took 116 s on d4e525f4. Watching one kill showed where they go. The watermark stood 15.4 s before the kill. HAProxy retried the dead node, so writes failed until 4.4 s after it. But the rough span ended at 8 s, because a failed probe stayed in the verdict for five seconds.

Failures still count for five seconds, but only a fresh one prolongs the span. That gains 3 s, and the rest is [F522](bugs/f522-the-slowest-page-after-a-quick-restart.md).

## Uneven steps

A Collector sends a StatsD gauge with the time of its last update, so steps of 4 and 6 s come in turn. Such a series counted as irregular, with room for a point anywhere.

A missing point makes one step of two. So if nine in ten of at least 20 steps are under 1.7 times the shortest, those are not gaps. With steps drawn at random and one point taken out, of 20,000 series each:

| Steps | Series whose bounds are known | Holes missed |
|---|---|---|
| 4 to 6 s | 20,000 | 0 |
| 4 to 7 s | 18,954 | 0 |
| 4 to 8 s | 787 | 0 |
| 4 to 10 s | 8 | 0 |
| 4 to 14 s | 0 | 0 |

We first thought of going by the shortest sum of two steps. For series that come at random, that misses about one hole in a hundred, by calculation. No real Collector was run with the change.

## What it costs

`BenchmarkPartition` has one replica's share of 30,000 tenants, which is 468, with one source each. One run on a busy machine, without the shard's counts of series:

| After | A tick | An outlook | Memory | Counts of series in a minute |
|---|---|---|---|---|
| Nothing | 49 µs | 80 ns | 492 KiB | 1 |
| 100 restarts, 20 s apart, five minutes ago | 45 µs | 83 ns | 492 KiB | 1 |
| The same, just now | 43 µs | 370 ns | 496 KiB | 1 |
| 100 losses of a zone, just now | 149 µs | 3 µs | 791 KiB | 1 |
| An hour without a load balancer | 49 µs | 650 ns | 563 KiB | 7 |
| One tenant has 1,024 sites | 256 µs | 72 ns | 748 KiB | 1 |
| Those are all cut off | 150 µs | 1 ms | 892 KiB | 7 |

Nothing grows with history: what the last three horizons have left is all that is read. The 1,536 replicas take 770 MB, where we had estimated 500, and 0.07 cores for their ticks. Narrower fields would save a fifth of that memory, which is little beside 150 million series.

## What was run

- The simulation's slow tests, and fresh seeds: 150 of `TestCutSources` before the changes, from 5100000, and after them 100 of that, 100 of `TestFinalizing` and 1,000 of `TestSimulation`, from 5200000. None failed. The rule for other names of the load balancer came after those seeds.
- Thirteen of the fault runs. Twelve passed. **`fan-out` failed,** on two cores that it shared with other clusters and tests: writes stalled before any fault, two nodes logged over a hundred pauses each, and no write was stored for 17 minutes. We did not find out whether starvation alone explains why it never recovered. One run with four cores to itself passed.
- `verify` now excuses `TidemarkSourceSilent` only after a fault that could cut senders off. A partition that is behind, a rolling restart, and one node behind HAProxy are no excuse. It still does not demand the notice within 150 s.

## How it was attacked

A second reader ran six real nodes in three zones behind HAProxy, with 30 hosts, on 15e2b009. Each row is one run, on four shared cores. None had a false page.

| Failure | Seconds until one host's own alert | Until the slowest alert, or the notice where that is allowed |
|---|---|---|
| Only hosts fail | 26 | 58 |
| A node is killed, or goes dark | 26 | 97 |
| A zone is killed, or goes dark | 29 | 110 |
| Nodes restart in turn | 30 | 64 |
| An uplink is cut for three minutes | After the cut | 103 |

In the demo, with one node killed or stopped, a host that died then paged after 97 and 100 s. 500 fresh seeds of `TestSimulation` and 50 of `TestFinalizing` passed, from 5300000. One of 50 of `TestCutSources` failed, which is [F531](bugs/f531-a-sample-of-points-passed-for-a-whole-series.md). Reading found [F530](bugs/f530-a-restarted-leader-took-a-firewall-for-an-end.md), and no fault in the merging of silent sources. A folder of d4e525f4 opened with its points and its open wait. After the fixes, 300 seeds of `TestSimulation` and 30 of `TestCutSources` passed, from 5310000.

**Uneven steps hid a hole in an even series.** If a timer restarts just after a point that is late, one step is 1.5 to 1.7 times the others. The last release saw that gap, but the new rule let the hole itself be the longest usual step. Such a step now counts as usual only if over a tenth of the steps are long. The table above is unchanged by that.

**The only node of a zone.** With three nodes in three zones, every lost node counted as a lost zone, and a pod that ended then withheld its tenant's aggregates until the node was back.

- If the process is known to have ended, its machine has answered, so the zone is within reach. That is now one lost node, and every alert pages itself. The price is a proxy between the nodes that closes and refuses connections as the zone is split off, which looks the same. A third reader first wanted that undone, since a false page is the worse. But [some pod nearly always ends](promise-check-with-real-senders.md) as a node dies, so the old rule held every tenant of the commonest cluster. And a split drops or rejects packets, where this needs a proxy that also closes the old connections.
- If the node is dark, the others see the same as when its zone is split off with a living host in it. One history wants the page within 150 s, and the other none for 30 minutes. A false page is the worse, so the notice stands. A second node in each zone tells the two apart. `TestTheOnlyNodeOfAZoneStandsForItUnlessItsProcessHasEnded` asserts both.

**A release of a source that was not awaited** did nothing, and succeeded. It is now refused, and says why. We thought of letting it stand for the silence to come. But after an outage the source's last reports may reach the log after the release, and would undo it.

**Over 1,024 sites** is agreed as a limit. Any bounded memory has such a number, and beyond it a dead host of a source of its own cannot be told from a site that is cut off. To await both withholds each dead host's page for two hours, and to refuse the source loses its points once its queue is full. It takes `X-Tidemark-Source` to get there, and the sites beyond it are awaited as they would be without that header.

**A story with 33 tenants did not replay.** We suspected the order of a map in the ruler, and sorting it passed once by luck. The cause was the bound of 16 steps that await admission. The loop read their count while they lowered it, and nothing woke it when there was room again. A step now does, and four plays of the seed tell the same story.
