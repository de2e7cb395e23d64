# What a small rule costs

Date: 2027-01-01. Status: current.

**Problem.** 400,000 rules at 30 s are 13,300 evaluations a second. They took 7 cores beside the stand-in, and should take 2, which is 150 µs for each. A typical rule reads a few dozen series.

**Where it went.** We profiled one of six nodes with 100,000 rules and with none, and subtracted. Of 4.25 CPU-seconds, the scans were 2.1, the coordinator and the ruler 0.5, and sending probes 0.2.
The rest was network writes, Raft and the collector. Selecting and reading series was under half of the scans. Most of the cost was thus fixed: a turn on a core, with a timer, twice for each selector on each node and twice more
for each rule on the coordinator; and a round of probes, calls and Raft for each group, every one of which woke threads on several nodes.

## What was removed

**A group is one query (2434c7e).** Its small rules already shared their calls. Now they also share a deadline, a memory lease and a turn, on the coordinator and on each node. A task that occurs twice is sent once, and one that selects
nothing builds nothing. `BenchmarkRuleGroup`, 20 rules on six nodes in one process, went from 2.25 to 2.33 ms of processor time to 1.74 to 1.94 (three alternating runs), and from 4,300 allocations to 2,800.

**Windows keep time with the writes (09f37dc).** [Spreading windows evenly](scheduling-rules.md) kept them out of the dashboards' way, but left each to pay for its own probes and its own group commit. One cluster ran with 200,000 rules over 500,000 series,
and a scratch build changed variant every 6 s, four times round:

| Windows start | And commit | Cores in each slice | Mean |
|---|---|---|---|
| evenly | at once | 4.33, 4.53, 4.48, 4.76 | 4.53 |
| evenly | with the intakes' flush | 4.19, 3.89, 3.85, 4.31 | 4.06 |
| every 125 ms | at once | 3.46, 4.11, 3.89, 4.13 | 3.90 |
| **every 125 ms** | **with the flush** | 3.24, 3.55, 4.01, 3.53 | **3.58** |
| every 250 ms | with the flush | 3.72, 3.37, 3.50, 3.75 | 3.58 |

It needs no queue and no new call, since probes, sockets and the log all batch whatever arrives together. A window that is catching up waits for neither moment.

## What was not done

- **No probe.** A replica whose own watermark has passed a window has that window's points. But it need not have what other rules recorded, or late points, so there would be two kinds of read, and the probe is also how
  a stalled node is avoided. In the profile of the run above, probes were about 0.4 of some 7 CPU-seconds for rules.
- **One call to each node for all tenants' groups.** It would couple tenants' limits and failures in one request. Starting together already shares the system calls.
- **Cached selections.** Selecting was about 1.0 of those 7 seconds, and a cache must notice each new series at once.
- **Tasks in protobuf.** The headers of a scan and its reply cost 2.5 µs more in protobuf than by hand (2.6 to 2.9 µs against 5.1 to 5.4), which is nothing beside a call, so they moved. A group's 24 tasks took 63 to 70 µs in a trial
  against 37 to 40 with only the headers moved. Several nodes get them, so that is some 3% of a rule, and tasks stay by hand.

## Result

Six nodes on eight cores of a busy machine, 500,000 series, 30 one-host queries a second. Two alternating pairs of `tidemark-lab bench --scale 0.1`, with 200,000 rules and with none:

| | Before (9287d1b) | After (bddae1a) |
|---|---|---|
| Cores with the rules | 4.76, 4.77 | 3.72, 3.76 |
| Cores without | 2.25, 2.42 | 2.21, 2.36 |
| **Cores for 200,000 rules** | **2.51, 2.35** | **1.51, 1.40** |
| Dashboard p99 with the rules, ms | 29, 33 | 27, 28 |
| Windows evaluated after, p99, s | 16.5, 16.5 | 16.7, 16.6 |

Doubled, that is about 2.9 cores for 400,000, so **the target of 2 is missed**. We did not run 400,000, and these tenants are smaller than the stand-in's, where the old build took 7 and not 4.9. What is left is flat:
about a quarter is reading series whose memory is cold, a seventh selecting them, a fifth the coordinator and the ruler, and the rest allocation, collection and the network.
