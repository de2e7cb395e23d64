# What rules cost when a node fails, and when they are loaded

Date: 2027-01-01. Status: current, but an early pass for every held rule has been replaced by [reading ahead](reading-ahead.md).

**Problem.** At [half of Harborlight](harborlight.md), a dead machine took the dashboards' p99 from 65 ms to between 220 and 1,300. Every tenant is held then, so rules are evaluated early, and afterwards every group catches up at once.
Loading 400,000 rules [tripled the p99](dashboards-under-load.md#rules-that-catch-up) too. Letting only a few groups start at a time had spread that work out. Here we looked for work that need not be done.

All runs shared one machine with other work, at a load average of 60 to 90 on 32 cores. Counts and processor time repeat well there. **Latencies do not:** one run had a p99 of 420 ms for 15 s with no fault at all.

## One way to query a group

A window that was on time already queried its small rules together. Early passes and missed windows now go through the same `rules.Batch` (215c2ab), in which each rule has a span of windows.

- **An early pass** first works out what each rule must replay, and then asks for all of it in one query.
- **A group that is behind** reads up to 20 windows in one range query, and then judges and commits them one by one, as before. Only windows that are behind the watermark, and that no other group owes anything, are read.
  A rule that reads its own group's output, or uses `@ start()`, is still queried for each window. A write drops the results that could have seen it.

| Choice | Verdict |
|---|---|
| Telling whose lagging series is whose, on the coordinator, by the rules' matchers | Not built. It needs no new format, but compiles patterns again, is quadratic in a large group, and gives a short rule the ended series of a long one. |
| **The nodes list them for each task** | Kept. It needs cluster version 2. Before that, early rules are queried one by one. |
| Keeping the results in the queue, which takes the earliest window first | Not built. Every group of the node would hold results at once. |
| **A group keeps its place until it has used them** | Kept. It gives way once its other queries have taken a second, so that slow groups can't hold all the places. |
| Reusing what the early passes found | Not built. They cover a quarter of these rules, so each group would still need its query. |
| Evaluating every window on time, and checking afterwards that no late point came | Not built. It would remove the rush altogether, but needs an exact record of late writes in each shard, and a mistake in it would page falsely. It is what we would try next. |

**Early evaluation was not falling behind.** The large run had it reach a third of the rules, and we took that for a shortage. But only a quarter of the benchmark's rules can be decided early after a node is lost.
The others are `absent` or aggregates over a service, which [wait for series that have never been seen](../docs/rules.md#while-a-tenant-is-held). Before and after the change, 1,400 rules a second were evaluated early, of 5,000 that come due. Batches make that cheaper, and bring no page sooner.

    tidemark-lab bench --scale 0.2 --rules 150000 --qps 200 --fill 6m --range 5m --cpus 20-27 --warmup 50s --duration 30s \
        --scenario kill --scenario-duration 120s --recovery 15s

| | While held: cores | Calls to nodes a second | Catching up: rules a second | For about | Dashboard p99, ms: steady, and with the node dead |
|---|---|---|---|---|---|
| Before (2e47e97) | 4.3 | 4,600 | 17,000 to 21,000 | not seen to its end | spoilt by steps of the machine's clock |
| Batches (215c2ab) | 3.0 | 1,850 | 28,000 to 45,000 | 18 s | 69, 420 |
| And flows (7f6e4de) | 3.6 | 1,900 | 45,000 to 62,000 | 10 s | 279, 274 |
| **The same, on a quieter machine** (0cbe6aa) | **3.4** | **1,800** | **up to 89,000** | **7 s** | **34, 61** |

The usual rate is 5,000 rules a second, on 3.5 to 3.8 cores. In the last run the worst 15 s were those of the catching up, with a p99 of 119. Another run of the old build was starved by other programs before its fault began, and is left out. So the old build has no latencies here to compare with. No run had a false or missed page.

**What is left** is the retries. A rule whose series are awaited is looked at again every 3 s, so when a whole cluster's writes are late, early passes cost as much as the windows would have: a tenth of an overloaded cluster of twelve machines.
Trying less often would miss the 110 s for pages about hosts that have died.

In the simulation, 2 of 600 seeds of `mixed` had a group with slow queries that had not caught up after 120 s. Now none of 600 has, though the same seeds tell other stories. One more seed [showed a wrong demand of the test](changed-fault-tests.md#a-lone-node-that-is-removed).

**No pacing could go.** A group whose queries are too large for a batch still takes minutes to work off a long hold, so early passes must go on meanwhile. We did not try the rush without its bound on the groups that start.

## Parsing

A group waits for those whose output it reads, so each node parsed every group of each tenant that it serves. With six nodes, that was most groups on every node. We had known this of loading.
But a profile of the 30 s after a kill had 13% of a surviving node in the parser too, two thirds of it for groups that other nodes evaluate.

| Choice | Verdict |
|---|---|
| Looking for `record` in the text | Not built. It helps only tenants without recording rules, as the benchmark's happen to be. |
| A lighter parser for other nodes' groups | Not built. By the profile, YAML and PromQL alone are a third of the work. |
| **The catalog keeps each group's flow** (2938b7a) | Kept. The node that checks a group has it anyway. It adds about an eighth to the benchmark's catalog. |

What is left is a node's own groups, and those are now parsed in the scheduler's turns, behind the dashboards. The API's parsers wait in a queue of the scheduler, but take no turn. A tenant that is being paced would hold a parser while it waited for one, and a small node has only one parser.

## Saving the catalog

With that gone, one spike was left, about a minute after the load. That is when every node saves its copy of the catalog. It marshalled over 100 MB of JSON at once, and synced it in one piece. Any change of the catalog costs that again, at most once a minute.
Now the same JSON is written a group at a time, and synced every 4 MiB (0cbe6aa). `BenchmarkSaveCatalog`, in three alternating pairs:

| | Seconds | Allocated |
|---|---|---|
| At once | 1.38, 1.65, 1.26 | 614 MB |
| **A group at a time** | **0.39, 0.32, 0.30** | **23 MB** |

## Loading 400,000 rules

    tidemark-lab bench --scale 1 --rules 400000 --qps 100 --fill 6m --range 5m --incidents 4 --warmup 50s --duration 30s

| Dashboard p99, ms | First 15 s | Next 15 | Next 15 | Around the save | Steady | Cores in the first 30 s | Steady cores |
|---|---|---|---|---|---|---|---|
| No rules | 34 | | | | 28 | about 4 | 3.9 |
| Before (fc7556a) | 58 | 64 | 72 | 200 | 47 | about 10.5 | 6.5 |
| With flows (7f6e4de) | 40 | 45 | the save | 359 | 39 | about 6.3 | 6.5 |
| **And the new save** | **39** | **34** | **32** | **25** | **30** | **about 6.2** | **6.4** |

Each row is one run. The machine was quieter in the last, which explains its better steady figure and perhaps part of the rest.

The benchmark asks nothing while it posts the rules, so the first column begins when the last has been accepted.

**Evaluating them takes 2.5 to 2.6 cores, as before, so the target of 2 is still missed.** A profile of 100,000 rules was [as flat as the last](cost-of-a-rule.md). Of 115 µs for a rule, 42 went on reading its series, 20 on selecting them, 16 on merging the nodes' rows and 5 on decoding tasks.
The network and Go's scheduler come on top of that. We found nothing that was worth over a few percent, and changed none of it.

## Late pages in a storm

`fault-storm` had [once missed its target](measuring-page-delay.md#the-last-measurements) for alerts whose series had arrived, with 105 s at p99 against 80. Seeds 1 to 3 now give 27, 28 and 30 s. We did not run those seeds on the old build, so we claim no gain.
In the two that we traced, every such page that took over 40 s was about a pod that was born during the storm. Its first points may still be on their way, so its alert's start is not known, and it waits for up to 282 s. That is as documented.
