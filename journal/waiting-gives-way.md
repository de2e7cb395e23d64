# How does the work for held tenants give way on a full node?

Date: 2027-01-10. Status: current.

Area: Tenants, strangers and overload

**Problem.** [With a zone dark at full size](twice-harborlight.md), early passes and panels' checks for late series took 12.3 of 72 cores, on a cluster that was overloaded. All work about waiting should take a tenth of a node at most.
A second run, of 62e58808, had 11.6 of about 73. Its profile of 30 s divides so, for each of the 16 live nodes:

| Work | Cores | Why it was that much |
|---|---|---|
| Scans of early passes, and those of confirmation | 0.53 | 6% of seven cores is 0.42, and the burst adds 0.14 over 150 s. The node really got about 4.5 |
| Checked panels, with their own reading | 0.20 | The budget was 0.16, whatever the node. And one check counted for 16 ms at most |
| Merging and replaying, and the coordinator's part of reading ahead | 0.13 | It had no budget |

The time of those scans is spread thin: a quarter for reading five minutes of timestamps, much of it from disk, a fifth for judging them, and a quarter for selecting its series three times. No one change there would have been enough.

Reading the code showed a fourth cost. A scan that had waited 2 s for its share looked late. So it was hedged, out of the budget that dashboards' hedges use, and if the hedge won, its node counted as stuck and rule groups left it. We did not measure how often.

## The allowance

**Invariant.** Early passes take at most 6% of an idle node, and panels' checks 2%. On a full node each has half of that, and of the cores that the node really gets. Neither shrinks further.

| Option | Verdict |
|---|---|
| A share of the time that the node has used | On paper: an idle node would delay early pages for nothing |
| A bucket whose size and rate follow the pressure | On paper: the debt from a calm moment would stop all passes for minutes once the node is full |
| Leave it to the admission controller | It goes by the wait for a core, which stayed under its 8 ms on average in health, while hosts withheld up to half of a machine |
| **A fixed bucket, in which work costs more on a full node** | Kept: `scheduler/allowance.go` |

The coordinator's turns now wait in the same queue as the scans. The replay takes no turns, so its time on the wall, less that of its calls, is charged afterwards. A paced scan is hedged only after a minute or if its node is silent, and its node is never blamed.

On simulated time, a full node that gets four of seven cores gives 3 to 4% to early passes over 150 s, and about 1.3% to checks, bursts included.

## What that would have cost pages

The allowance was already spent in that run, where pages about values took 62 s typically. A third of it would have made them up to three times as late. Slow passes also held all 128 places, so that no other group could even read ahead.

Most passes page nobody. They record, keep an alert firing, or find that they still wait. So while passes are slow, a crowded node lets only 32 to 56 of them evaluate their whole groups. The others evaluate only their *urgent* rules: those that have just got a result, or whose pending alert is due.

| Option | Verdict |
|---|---|
| A fourth tier for the passes that can wait | On paper: turns and the order within a tenant would have to be made fair again, as for [C671](bugs/c671-early-passes-that-starved.md) |
| Let whichever group comes next have a free place | On paper: some would be unlucky for ever |
| A priority in each scan | Not built. It changes a format, and frees no place |
| Read ahead also for tenants with a silent source, to find their urgent rules | Not built. We reckoned 4 to 6 cores at full size, which is most of the gain |
| One more place for each 15 s that a group has been put off | Nearly in order for six minutes. We took it for chance after that, but [the same groups lost each time](bugs/w2051-groups-that-were-put-off-for-good.md) |
| **The same, with steps that grow with the longest wait** | Kept |

In the ruler's test, 600 groups all want a pass in each window, and a round takes 200 s. All 20 urgent pages, due at about 200 s, had come by 290 s. In a first version of twice the size, 3 of 20 came without this.
We had guessed that all other pages would come within one and a half rounds. 595 of 600 did, and all within two.

## On real nodes

Old and new ran once, side by side on the same three cores, each with three nodes of which one was killed for 120 s.

    GOMAXPROCS=2 tidemark-lab bench --scale 0.15 --tenants 900 --rules 16000 --qps 20 --nodes 3 --zones 3 --victim 2 --partitions 24 \
        --irregular --rule-mix real --fill 4m --range 4m --incidents 60 --scenario zone --scenario-duration 120s --seed 21

| While the node was away | Old | New |
|---|---|---|
| Pages about values, median and latest, s | 33, 89 | 36, 84 |
| Pages about dead hosts, s | 81, 156 | 77, 157 |
| Dashboard p99, ms | 174 | 169 |
| Cores | 0.60 | 0.60 |
| Pages of 572 that were false or lost | 0 | 0 |

That load needs about as much as the allowance gives, so it shows only that nothing is lost in a small fault. **The gain is for a full-size run to show.**

## The price, and what is left

- On a full and crowded node, some pages wait for a round of passes, which is now up to three times as long: those of rules that read recorded series, a second alert of a firing rule, resolutions, notices, and all pages of a tenant that has a silent source.
- Groups now read ahead on time while passes are slow. That costs what their windows do in health, and slow passes used to hold it back.
- Reading ahead and confirmation have no allowance, and `early_passes` in the metrics counts parts of both.
- A node of one core checks an eighth as many panels as it did. The others get their tenant's watermark, as they always did beyond the budget.
