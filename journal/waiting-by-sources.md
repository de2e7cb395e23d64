# Waiting by sources

Date: 2027-01-08. Status: current, but the bound of 64 sources [has been replaced](finishing-the-wait-by-sources.md). [Sites](finding-sites.md) are now followed too.

Area: Late data

## The problem

8159ec6b trusted silence unless it found a sign of trouble, and took one silent series for a waiting sender. On real processes with default settings, both failed:

- One tenant's uplink was cut for three minutes. It got 101 false pages, and lost a true one.
- One node went dark while one host of 30 ended. The tenant's aggregates had not paged 14 minutes later. A rolling restart held them for all of its 17.

The second kind came from our own rule that no wait may end on a timer. Each fix to it had added a case: roll calls, stranded series, runs, lifelines, witnesses and three signs from health checks.

## The design

Turn the evidence round. A series' silence is believed when its source gets through, and a whole source's silence is awaited and reported. [The promise](../docs/watermark.md) fits on a page. From cluster version 9 a partition keeps two things in place of losses:

- **Rough spans** (`watermark/rough.go`), which name no tenant, with the one timer by which every wait ends.
- **Doubts** (`doubt.go`), for a silent source, an expired token, or series that were lost with nodes.

## Choices

| Question | Chosen | Why |
|---|---|---|
| Who follows a source? | Each of the tenant's partitions | The first plan had only its first partition do so. But then a leader must count series by a query across partitions, a shard cannot know which series to keep, and a read that skips that partition has a wrong watermark. That was not built. The price is eight times the reports, of about 8 bytes each in the log |
| Senders that take the nodes in turn? | The tenant as a whole is a source too | Their series keep to no source, so a cut uplink would page. It also tells when nothing at all gets through |
| A load balancer that answers no probe? | Its sources are awaited. The time is not rough | Otherwise direct writers wait too, and a node without a route to its own URL holds everyone |
| A possible split? | Rough only if there are no probes | Two dark nodes of five look like a split for ever. A probe that is answered from the far side counts as failed |
| Who applies patience? | The leader, by a tick | A team that lowers it during a silence sends no request that could carry the new value |
| Finalizing? | Each tenant's losses become doubts | Letting old losses run out would have kept the health checks' signs alive at version 9 |

## Series that have never been seen

A silent source may gain series, which could change any aggregate. Holding every aggregate for two hours brings back the second problem. Holding only those with an awaited series paged falsely in `TestAPodThatMovesToACutSiteIsAwaited`: a pod moved to the cut site, and its service seemed thin. So there are layers:

1. While none of the tenant's sources is heard, everything waits. That costs nothing, as no alert has anything to go by.
2. Every alert that is in any doubt waits for a horizon, and again while the source delivers its backlog.
3. For the whole silence, so do aggregates with an awaited series, unvouched absences, and counts that fire because a series has ended.

The first version of layer 3 left out lost zones, and `TestCutSources` replaced a pod into one. What is left is assumption 6 of the promise.

## Wrong guesses

- **A returning source gets a whole horizon.** When one of three hosts dies, the pause that it leaves looks like a silence, and its page would be two minutes late. A silence no longer than the lateness, after which no point is late, now waits only in proportion.
- **A source has moved when none of its series is left.** One pod that had ended without a marker held a renamed source for the whole patience (`TestEachRemedyEndsTheWaitForALostNode`). Three quarters are now enough, unless its way is known to be broken.
- **A pause was an outage if points later than the lateness follow.** Cuts of 12 s in each minute were learned as a habit, and the fourth had an early watermark. The bound is now four fifths of the lateness, which is what a doubt leaves room for.
- **A doubt inherits from rough spans in full.** With a pause every 80 s the two waits added up to 510 s. Only a span whose first retry is still awaited is now passed on in full.
- **Pauses are forgotten by the clock.** After five minutes away, a small source had forgotten its gap, and each ordinary pause prolonged the wait. It caught up after 200 s, where 120 are allowed. An outage now ages no pause.
- **A source is heard only after its node is back.** Its report can come first, and its silence was then put down to an older failure: nine false pages in `TestALossBesideASlowClockStillHolds`.
- **Any silence within a horizon of a failure is its senders' backoff.** `TestCutSources` cut a site 15 s after an outage, and found an early watermark. Allowing only 30 s broke again, with seed 700081, so the case is deleted. Without any, two rows of `TestFaults` caught up after 142 s, where 120 are allowed. The one rule for silences shorter than the lateness now covers those.
- **Every OTLP sender may drop its points.** The fault runs lost true pages of hosts that died during an outage. Collectors and agents are now told from SDKs by their `User-Agent`.
- **A silent source holds only the series that were running.** In the fault run `pinned-down`, a host that was down as the node was killed came back unseen, and an answer's watermark passed its points. All of the source's series now wait.
- **A probe counts when it fails.** Its timeout must outlast a harmless pause, and by then the watermark has passed points that were 8 s old. A hanging probe now makes the time rough after 2 s, which its answer takes back.
- **A young source's longest pause is its gap.** A tenant that was dead for 30 s in its first two minutes was then missed too late when the load balancer stopped, and paged falsely. Only a pause that begins in the first 20 s counts without repeating.
- **A lost zone awaits only silences.** Seed 700004 of `TestCutSources` split a zone while a host was still retrying older points, and their hole paged. A series that stays silent now keeps its holes open too.
- **A source remembers 32 pauses.** One partition's share of 30,000 tenants made a snapshot of 295 KiB. It remembers five.

## What was run

All 46 runs of `test/faults` passed once, before the last three fixes to sources, and seven of them were repeated since. The simulation passes CI's seeds and its twelve fleets. Fresh seeds of `TestCutSources` found four faults after CI's had passed, so more may remain. No benchmark has run with these rules.

## What gets worse

- A tenant whose hosts all die gets the notice, and its own pages only after its patience.
- Failures less than a horizon apart keep the tenant's watermark three horizons behind, where it was one if no series had stopped. Without `--external-url` that includes a rolling restart.
- So the fleet `crash-loop`, with a kill in every minute, misses its target: doubtful pages take 277 s at the 99th percentile, where 120 s are allowed. Those whose data has come take 17 s.
- One host that is cut off together with one node pages after a horizon, unless that node was the last of its zone.
- Each replica keeps a record for every source of its tenants, by calculation about 700 bytes for a tenant with one. With 30,000 tenants that is 500 MB in the cluster. It has not been measured under load.

## How it was attacked

A second reader played ordinary use in the simulation, with two seeds for each story, and 150 fresh seeds each of `TestCutSources` and `TestFinalizing`. No real process was run.

| Story | Result |
|---|---|
| A source is renamed: at once, with a restart, or host by host | No hold and no notice. A later outage brought back the wait: [F421](bugs/f421-an-outage-brought-back-a-renamed-source.md), fixed |
| A tenant scales to nothing, with stale markers | No hold and no notice |
| A source is retired beside another | For 50 minutes the other's pages came within 27 s, and its aggregates and absences within 150 s |
| All nodes restart in turn while a site is cut off | The notice came in time, and no page was false or lost |
| A whole source restarts for 30 s | A breach 10 s later paged after 75 s, and within 27 s at version 8. Its series have a gap, which is awaited |
| It restarts twice, for 40 s each, and is then cut off | An early watermark, since the pauses had become its habit. The promise had said that this costs one point |
| Four fifths of a source get a new name, and the rest is cut off 45 s later | An early watermark, since it counts as moved. The promise had left that out |
| A job of five hosts, with a source of its own, runs every ten minutes | The tenant's watermark stood through its first two pauses, and through none after. With runs of 30 s those two waits joined, to 19 minutes |
| Finalizing while a sender's only node is away, or just before it is lost | Held |
| Finalizing while the load balancer is down, or as it stops | [F420](bugs/f420-finalizing-while-the-balancer-is-down.md), and [F423](bugs/f423-an-outage-as-the-upgrade-is-finalized.md), both fixed |
| The fresh seeds | None of `TestFinalizing` failed. Two of `TestCutSources` had early watermarks: [F422](bugs/f422-a-second-cut-of-another-kind.md) and [F424](bugs/f424-a-short-cut-soon-after-an-outage.md), both fixed |

By reading, a source of several hosts that stops every night without stale markers is forgotten before it returns. So it brings a notice and a wait of two hours every night.

## What is left

[A later page](finishing-the-wait-by-sources.md) takes up most of these. They were the author's doubts. They come from reasoning, unless a run is named.

- Run the load of 30,000 tenants first. Each tick passes over all sources, and the table of series is read every minute and whenever a doubt opens.
- Run more fresh seeds of `TestCutSources`. The weak place is `closeDoubt`, which puts a silence down to any recorded failure that it overlaps.
- On real processes, `crash-loop` also delayed the pages whose data had come: 44 s at the 99th percentile, where 25 s are allowed. One idea is to hold, after one horizon, only the tenants with series that have been silent since the span.
- In one run, one restart of six behind HAProxy failed a probe, so all tenants waited for 98 s. The author did not trace it.
- Sources beyond 64 count only towards the tenant as a whole, and only intakes count as lost nodes.
- `heartbeat/ingress` and `rpc/lifeline.go` stay only for version 8, though they are not named `v8_*`. Lifelines still run at version 9, unused.
