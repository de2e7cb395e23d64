# A target's labels are read once

Date: 2027-01-10. Status: current.

**Problem.** [The irregular fleet](irregular-fleet.md) with real rules, TLS and tokens takes 75 to 84 cores at full size, and 16 nodes cannot carry it. We profiled all 24 nodes, in health and with a zone dark, and took the write path's costs in turn.
The profile is flat: no function of ours has 1% by itself, but for prefetching. The largest thing that was done more than once was reading labels. The decoder walked each series' labels, then the hash did, to find the target, and then the survey of senders did, to find the machine.

## What was built

**The decoder numbers origins** (f8f23c67). An *origin* is the labels that the hash or the survey looks at: `host`, `instance`, `job`, `region` and the like. Remote write 1.0's shortcut sets those aside as it copies a series, and compares them with the last series' in one call.
Series with the same bytes get the same `Series.Origin`. The hash and the survey read the first of them, and of the others only the whole hash and the metric's name. The number changes no result, so a decoder that gives none loses nothing. It holds for shuffled and split scrapes, which [shapes](rows.md) would not.

**Short labels are copied with AVX2** (d5133e18). This replaces the *pattern* of [cheaper decoding](cheaper-decoding.md), which copied the runs of labels that an earlier series had too. A run cost two calls and some unpredictable branches, and a series has several. Now each label is moved in whole vectors, whatever lies behind it.

We recorded ten seconds of each fleet's requests, and replayed them through these stages alone, with every request surveyed in full, as it is on 24 nodes. The figures are ns a point, the best of eight passes, in three alternate runs on a busy machine.

| | Before | Origins and AVX2 | With 68d1589f and bd11689b |
|---|---|---|---|
| Irregular: decoding | 187, 172, 161 | 114, 107, 111 | **97, 103, 109** |
| The survey, and the request's other heartbeat calls | 166, 154, 141 | 100, 88, 92 | **90, 90, 97** |
| Hashing | 88, 84, 77 | 31, 29, 31 | **30, 31, 33** |
| Regular: decoding | 150, 126, 137 | 83, 81, 89 | 77, 72, 94 |
| The survey | 123, 100, 111 | 80, 78, 89 | 81, 74, 100 |
| Hashing | 60, 52, 55 | 18, 18, 20 | 20, 18, 22 |

The last column looks for the replica label once in each origin, and reuses the survey's memory. The second of those saves no time here, and halves the bytes that the replay allocates.
Without AVX2, as on arm64, the same loop runs in Go. Decoding is then **slower** than the pattern was, by about a fifth on the irregular fleet, and the three stages together are still about a seventh faster. We timed that on amd64 only.
A series grew from 88 bytes to 96. OTLP and line protocol decode as fast as before, by the best and the median of 20 runs.

`FuzzShortcutsOfTargets` compares the shortcut with the general decoder, and `FuzzShortLabels` the assembly with the Go. Two more tests require the same IDs and the same specimens with numbers as without, and one that the decoder knows every label which the survey reads.

## What only the full-size profile showed

Each was timed by itself, three times alternately, on made-up data of about that size.

| | At full size, with a zone dark | Before | After |
|---|---|---|---|
| Each scrape of a node's metrics copied and sorted 30,000 tokens, for one gauge (97b9d9f3) | 0.9% of the time, 6% of the bytes allocated | 32 to 35 ms, 24 MB | 1.1 to 1.3 ms, nothing |
| Counting running series searched the selections for every row, though most rows are newer than all of them (ed117c96) | 1.1% of the time | 2.5 to 3.0 ms | 0.27 to 0.29 ms |
| A heartbeat made room for every report in every node's message, as wide tenants needed (58e94ede) | 3% of the bytes | 1.8 to 1.9 ms, 5.3 MB | 0.9 to 1.2 ms, 1.5 MB |
| A snapshot's list of a tenant's series grew by `append` (32b38324) | 2% of the bytes | not timed | |

The benchmark scrapes each node every two seconds, so a real cluster paid less for the first.

**A request borrows its decoding memory once it has a processor** (8053b903), and not while it waits for one. With two overloaded nodes on one core, decoding allocated 72 and 150 MB where it had 103 and 197. A third round has no figure, since no collection ran. Cores and peak memory showed no gain.

## Together

One node with one copy and 2 million series ran beside another without these changes, with three seeds. All of it shared three cores. No answer was wrong, and no page false or missed.

    tidemark-lab bench --nodes 1 --replicas 1 --partitions 64 --probes --scale 0.4 --irregular --tls --tokens --interval 16800ms --fill 2m \
        --rules 5333 --rule-mix real --qps 20 --mix host=600,service=295,tenant=100,large=5 --write-requests 3000 --warmup 45s --duration 40s

| | Without | With |
|---|---|---|
| Cores | 0.43, 0.45, 0.42 | **0.40, 0.39, 0.39** |
| Seconds of decoding, sorting and the survey, in all three profiles | 6.4 | 3.6 |
| GiB | 1.14, 1.11, 1.06 | 1.42, 1.12, 1.11 |
| Write p99, ms | 179, 160, 158 | 169, 141, 226 |
| Dashboard p99, ms | 64, 50, 43 | **72, 63, 60** |

Dashboards' p99 was worse in all three. It is the eighth slowest of 800, on cores that four programs shared, and we know of no cause, but we have not shown that it is chance. With writes alone the cores went from 0.40, 0.39 and 0.38 to 0.34 each time, though that pair of builds also differed in other work.
These nodes apply each point once and call no peer, so a cluster gains less. By the full-size profile it should be about 6%. **A sixth of Harborlight was not run, and this will not bring it to 5.8 cores.**

## How far each stage is from its floor

| Stage | % at full size, before | Now, on the irregular fleet | Floor | What is left |
|---|---|---|---|---|
| Snappy | 1.4 | 80 ns a point | The same | It is a library's assembly |
| Decoding | 4.6 | 100 ns | About 20, by our estimate, to read and write 390 bytes | The vector loop is half. The rest is protobuf's framing, the sample and the `Series` |
| Hashing | 1.5 | 30 ns | The same | Nearly all of it is XXH3 |
| The survey | 3.5 | 90 ns | One reading of each target | It walks each specimen's labels about seven times, and a moved machine makes it walk all of a tenant's sites under a lock |
| The rest of a request | 13 | Unchanged | [One read and one write](the-cost-of-a-request.md) | A hundred small steps |
| The leader's lookup | 2.3 | Unchanged | | Half is the hash table, for shuffled scrapes |
| Applying writes | 8.4 | Unchanged | [47 ns](rows.md) | A quarter is waiting for memory |
| Snapshots | 3.0, and 4.8 in health | Unchanged | | Encoding times again is an eighth |
| Saving the catalog | 0.7, and 1.3 in health | Unchanged | Its changes | Each node writes all rules again, up to once a minute |

The percentages are those with the zone dark.

## Where the irregular fleet's memory goes

In health the 24 nodes had 177 GiB resident, on average. **The series were 62 of that, and Go's heap 111.**

| | GiB |
|---|---|
| Heads; series tables; indexes | 31; 17; 14 |
| Live in Go's heap | 38 |
| Of that, queries and rules | 15 |
| The intake's pooled buffers and its state for each tenant | 8 |
| The catalog, of which each node has a second copy of the tenants and tokens for saving | 5 |
| The read buffers of TLS | 3 |
| Garbage, and free heap that is kept | 73 |

So most of it is the garbage that [a busy node lets gather](the-cost-after-narrow-tenants.md#more-garbage-on-a-busy-node), about twice what is live, and it gives way when memory is short. A node allocated 240 MB a second, and collected every 11 s. We did not divide the regular fleet's 103 GiB in the same way.

## What failed, and what was left

- **The fixed-size copy in Go lost to the pattern:** 202 and 176 ns, against 181 and 141, in one run. We had guessed 60. It took about 13 ns for each label. That version is f8f23c67.
- **Not clearing a batch's series** before decoding into them would spare the collector's write barrier, which is 0.2% at most. We wrote it, could not expect to measure it, and dropped it.
- **A TLS connection that has once brought a large request keeps 40 KB,** since Go doubles its buffer when a read ends within a record. Reading only to the ends of records would halve that, for more system calls. It was not tried.
- **Letting go of a request's series again after a leader has asked for labels** could decode a relay's request once for each partition. It was not tried.
- **Shapes** were not built. What they could still save is the decoding and hashing above, about 3% of the cores.
- Only remote write 1.0 numbers origins. The other formats already check a resource's or a line's labels once, but their hashing and survey would gain as much.

## A second reader's tests

A tester who wrote none of this found no fault.

- **The shortcut against the general decoder:** 708,616 random bodies, three in four with damaged bytes, of which about half decoded. Each had 0 to 300 bytes between its end and a page that cannot be read. Limits, parts, a filter and nine replica labels varied. Series and IDs were the same. `FuzzShortcutsOfTargets` ran for 150 s, and `FuzzShortLabels` for 40.
- **No test saw the assembly read too far.** We added a load beyond the window, and `FuzzShortLabels` still passed. `TestShortLabelsTouchNothingBeyondTheWindow` now crashes on it.
- **An upgrade doubles no series.** A node of 9bd76629, and one of 62e58808, was killed halfway through a load with pairs and odd labels, and went on with this code. Each ended with the same 379 series and answers as a node that stayed at 62e58808.
- **The late workspace and the survey's memory** showed no race in [the runs of raced nodes](reads-of-a-narrow-tenant.md#a-second-readers-tests).

Series budgets were only read: they act on IDs, after decoding. Nothing ran on arm64.
