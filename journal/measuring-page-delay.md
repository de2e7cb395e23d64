# Measuring how late pages are

Date: 2027-01-01. Kind: record. Status: current, but its figures are of the watermark that [waiting by sources](waiting-by-sources.md) has replaced.

**Problem.** The fault tests failed on a false page and never on a late one, so a system that paged nobody for 20 minutes passed them. They also could not see why it waited. The simulation's tenants had four agents at most,
no pod was ever replaced, every host had the same interval, and the stand-in for vmagent sent in order.

[The checker's page](../lab/verify/README.md#the-scenarios-of-page-delay) lists the scenarios and targets that close this gap. They were written from the promises, by someone who did not write or read the new watermarks.

## Decisions

**One table of targets for both tests.** Package `delay` holds the targets and the arithmetic, and both the simulation and `verify` use it.

**A page is classed by what really happened to its points,** as the senders saw it, and never by what Tidemark says it was waiting for. Otherwise a system could meet the strict target by calling everything doubtful.
An irregular series counts as doubtful even if it has all arrived, since nobody can know that it has. A class without pages fails, as it proves nothing.

**Only real pages are timed.** `verify` has a rule that fires for every window, which would give far more samples. But its expression is like nobody's real rule, so its delay could be better or worse than theirs for reasons that don't matter.

**Rules that fire on one missing point.** A page that goes ahead of the tenant's watermark is not covered by the checks on that watermark, and a no-data rule needs three missing scrapes before it trips.
In the simulation each agent therefore sends the time of its next scrape and a count of its scrapes. One rule fires if a window's newest point is missing, whatever the interval, and another if an earlier one is. In `verify` a rule counts each host's points.

**Real senders carry the known points.** A Prometheus that scrapes chooses its own timestamps, so the checker would not know the truth. Instead one tenant's hosts push to Prometheus's remote write receiver, and another's to vmagent.
Each then batches, shards and retries by its own code, through a tap that notes every outcome. A scrape counts as acknowledged when all of its series are. This leaves out their scrapers, which the end-to-end tests cover for Prometheus.

**HAProxy spreads requests in turn and retries nothing on another node.** A balancer that keeps each sender on one node is not tried.

## The last measurements

Each row is one run of `verify` at true speed, behind HAProxy: three nodes, 64 partitions, about 42,000 series and 2,266 rules. `abandoned-uploads` has 235,000 series. Prometheus carried one tenant,
and vmagent another in the runs that began after it had been built, which are those without a star. **That is far below the stand-in's load,** at which only [a crash every minute](earlier-benchmarks.md#how-late-pages-come) has been run.
The machine was shared, with a load of 60 to 300 on 32 cores. Times are p50/p99/max in seconds, and figures in bold miss their target. The commit is the one as which that code landed.

| Scenario | Commit | Arrived | Target, p99 | Doubtful | Target |
|---|---|---|---|---|---|
| `abandoned-uploads`\*, starved | 85a0377 | 17/**44**/86 | 20 | 20/112/**121** | median 20, at most 110 |
| The same, starved again | 6a63a14 | 17/**33**/76 | 20 | **24**/137/**258** | |
| The same, with cores to spare\* | 6cfb43b | 17/17/24 | 20 | 17/26/101 | |
| `abandoning-sender` | 2932bdf | 16/17/17 | 20 | 16/106/106 | at most 110 |
| `lagging-sender`\* | 85a0377 | 16/18/46 | 20 | 16/106/108 | at most 110 |
| `series-limit`, with 116 stuck senders | 2932bdf | 17/18/103 | 20 | 106/734/**767** | at most 110 |
| `quick-restart`\* | 85a0377 | 16/17/20 | 25 | 27/108/**111** | median 30, at most 110 |
| The same | 6a63a14 | 16/17/19 | 25 | 30/105/**110.3** | |
| `short-pause` | 85a0377 | 16/20/20 | 25 | **32**/108/**112** | median 30, at most 110 |
| The same | 6a63a14 | 16/19/20 | 25 | **36**/108/**112** | |
| `crash-loop` | 85a0377 | 16/20/23 | 25 | 46/110/113 | p99 120 |
| `node-and-hosts-lost` | 9a1697d | 16/17/21 | 25 | 34/95/112 | p99 150 |
| `link-cut` | 9a1697d | 16/17/17 | 25 | 16/17/18 | p99 110 |
| `alertmanager-unreachable` | 2932bdf | 16/17/27 | 40 | 16/17/27 | p99 40 |
| `fault-storm`\* | 85a0377 | 16/39/233 | 80 | 88/293/302 | at most 360 |
| The same | 6a63a14 | 16/56/231 | 80 | 94/289/298 | |
| `balancer-down` | 2932bdf | 16/64/71 | | 90/166/168 | no false page |
| `balancer-down-long` | 6a63a14 | 54/107/107 | | 246/400/404 | no false page |

No page was doubled, missed or falsely resolved, and only the starved runs of `abandoned-uploads` had false ones. The two outages without `--external-url` had none either.

- **The first two runs of `abandoned-uploads` were starved, and paged falsely twice and once.** Its 24,000 senders stood still for up to 10 s at a time, and writes and queries timed out. We traced one early watermark in each run.
  One was for a point that Prometheus first sent when it was 18 s old, and one for a request that never left the test. Both are outside the promise, but we did not trace the rest. A third run, with seed 1701 and processor time ahead of the machine's other work, kept every promise and met every target, with 6,496 real pages.
  The simulation gives it 17/17/18 and 17/29/30, or 16/17/17 and 16/87/107 if no point of a cut upload can be read.
- **`series-limit` misses because it has far more than one stuck sender.** Every pod that is born in those 20 minutes is refused. A partition tells 64 troubles apart, and then merges them into ones that fit any host.
  In an earlier run of the same seed, the 360 pages about silent hosts in the first six minutes of the fault took 108 s at most. The first slower one was for a window in its eighth minute.
- **After a short fault the slowest page is a second or two late.** It is the lateness, the time to notice the loss and one horizon, and we found nothing to leave out.
- **Two more failures led to changes:** [young irregular series](series-watermarks.md#what-went-wrong) gave early watermarks in all four outages of the load balancer, and groups [were slow to catch up](series-watermarks.md#pages-that-were-late-only-once-the-hold-had-ended) after a long hold.
  The rows above are from the same seeds after those changes. The outages without `--external-url` were not run again.

On 6a63a14 the simulation, with one seed each, had no false, double or missed page in the long scenarios, and missed these targets:

| Scenario | Arrived | Doubtful |
|---|---|---|
| `abandoning-sender`, `bodiless-sender`, `lagging-sender`, `series-limit` | p99 17 | p99 107, at most **288 to 327** |
| `unknown-sender`, whose uploads have no body and no address | p99 17 | p99 107, at most **357** |
| `fault-storm` | p99 **105** | at most 303 |

An alert's pages go out in order, so one that waits for the stuck sender also holds up the next, which may not read it. We believe that this explains the first row, but did not trace it.
In `fault-storm`, arrived series took 29 s at p99 on bf8ab0f. Losses have since been made to prolong each other in more cases, which is the likely cause.
2,500 new seeds of `TestSimulation` pass. One of 400 new seeds of `mixed` (5257) fails `alerts-stalled`: its watermarks had caught up, but one group with slow queries had not.

## The first measurements

Each row is one run of `verify` at true speed, on virtual machines of four or eight cores: three nodes, 64 partitions, about 42,000 series and 2,266 rules, with Prometheus and vmagent each carrying one tenant.
`abandoned-uploads` has 235,000 series and 4,400 rules. **That is far below the stand-in's load,** at which these scenarios have not been run. The machines' speeds differ.

Times are p50/p99/max in seconds. "Before" is b60e70b with seed 1601. "After" is 48be21d with seed 1604, or with a star the branch that landed as 05e1d57, with seed 1603. Figures in bold miss their target.

| Scenario | Arrived, before | Arrived, after | Doubtful, before | Doubtful, after |
|---|---|---|---|---|
| `churn` | 16/17/17 | 16/17/17 | 16/17/17 | 16/17/17 |
| `abandoned-uploads` | 16/672/697 | 17/17/76 | 396/690/697 | **103**/159/**174** |
| `abandoning-sender` | 16/1,225/1,308 | 16/17/54\* | 713/1,300/1,308 | 106/1,194/**1,213**\* |
| `lagging-sender` | 16/527/610 | 16/17/48\* | 314/599/610 | 106/107/**196**\* |
| `series-limit` | 16/1,210/1,307 | 16/17/142\* | 740/1,298/1,307 | 106/1,207/**1,260**\* |
| `quick-restart` | 54/110/112 | 16/20/32 | 56/112/112 | **34**/104/106 |
| `short-pause` | 53/113/113 | 16/19/21 | 58/112/113 | **34**/107/109 |
| `crash-loop` | 351/655/660 | 16/21/21 | 383/653/661 | 49/109/126 |
| `node-and-hosts-lost` | 718 at most | 16/19/48 | 718 at most | 33/96/112 |
| `link-cut` | 705 at most | 16/17/17 | 705 at most | 16/17/17 |
| `alertmanager-unreachable` | 16/588/614 | 16/17/27 | 16/599/629 | 16/17/27 |
| `fault-storm` | 153/740/779 | 16/32/182\* | 169/739/780 | 85/291/300\* |
| `balancer-down` | 2,801 false pages | 16/66/66\* | | 89/160/162\* |
| `balancer-down-long` | 8,742 false pages | 43/391/391 | | 229/397/403 |

**No run in the "after" columns had a false page, a false resolution, a double page or a missed page.** Nor had the two outages of the load balancer without `--external-url`\*.
Alerts whose own series have arrived meet every target. Doubtful ones miss theirs in all four scenarios of a failing sender, and by 4 s at the median after a short fault.
A later `quick-restart`, on cb1c46f with its new scheduler, gave 16/20/21 and **36**/108/**111**, and `short-pause` 16/20/21 and **36**/110/**111**.
The four scenarios of 20 minutes were run on 48be21d too, but stopped two minutes into their calm. They had broken nothing by then, but missed pages and delays are judged only at the end.

In the first four faults, the arrived class includes every alert of the eleven untouched tenants, which is why its median was 16 s before as well.
Two "before" runs ended early, and give only their slowest window: one because the machine gave a dead node's port to another connection, and one because of Prometheus, as told below.

### In the simulation

On 48be21d, with four seeds each, the same scenarios had no false, double or missed page. Three miss their targets:

| Scenario | Arrived | Doubtful |
|---|---|---|
| `abandoning-sender` | 17/**648**/1,015 | 106/1,228/**1,303** |
| `lagging-sender` | 17/19/108 | 106/109/**355** |
| `series-limit` | 17/18/850 | 106/714/**1,248** |

These led to [telling senders apart](series-watermarks.md#whose-silence-is-it). `mixed` also stalled in a few seeds in a hundred: a node left for good, some of its series belonged to ended pods, and the roll call waited its ten minutes.
With that one limit lifted in a private copy, 2,000 seeds of `mixed` on the starred commit broke no other check, and neither did 10,000 of `TestSimulation`.

The simulation is kinder than real processes in two scenarios. It gives doubtful pages a median of 18 s in `abandoned-uploads`, against 103, and 18 s after a short fault, against 34.
Its hosts send every 5 s and not every 15, and its uploads are not real bodies cut in half. We suspect those differences, but have not shown it.

## What the scenarios found

1. **A query with a regular expression took 10 s while its tenant was held.** Judging its series used a matcher that had not been compiled. The panic was recovered without a log line, and the read was retried until it timed out. Every scenario that ran on that build failed `not-visible`. Fixed in 05e1d57.
2. **A false resolution.** In the simulation's `abandoning-sender`, seed 3, a host died, came back, and then abandoned every upload. Its series had fallen silent before its trouble began, so they were given up on while it was still trying. Fixed in da2d979.
3. **A node lost with a third of the hosts held seven of twelve tenants for over 11 minutes,** where the simulation took two. Doubtful pages took 112/694/715 s. The roll call went on if even a few silent series had not been seen to change nodes. Fixed in 0cfd5de.
4. **A new leader paged again if it had another URL for the same Alertmanager.** Giving each node its own URL, so that one could be cut off, exposed this in every failover, and broke CI until 8a7bdd4. It also gave the "before" run of `fault-storm` 5,585 double pages and 549 false resolutions.
5. **A stock Prometheus drops points when it changes its number of shards while some writes are refused.** In the "before" run of `link-cut` it did so repeatedly, logging "Failed to flush all samples on shutdown", and 771 pages were false. Data that a sender drops is outside the promise,
   so the test now fixes the number of shards. But this is Prometheus at its defaults, and it can happen under any long partial refusal. Setting `min_shards` equal to `max_shards` avoids it.
