# A sandbox for Prometheus's engine

Date: 2027-01-01. Status: current.

**Problem.** `count(last_over_time(count_values("<100,000 x>", vector(time()))[1d:1s]))` reads no data, and took a node past its `--memory`. Saved as a rule, it
killed each node that took the group over. The engine counts samples and nothing else. We had [already patched](hostile-requests.md) two such expressions, with the limits
`subquery_steps` and `label_size`, and this was the third. The fuzzer described below took b60e70b past its memory within its first 140 queries.

**Decision.** The engine runs in a child process whose memory the kernel limits, unless the work is provably small (ea840b2). Both patches are gone.

## The options

| Option | Outcome |
|---|---|
| A patch for each expression | It lists what is known to be harmful, so it is always one expression behind. |
| Watching the heap and cancelling | Not built. Go can't say whose memory it is, one allocation can be any size, and the engine looks at its context only between steps. |
| A cgroup for the child | Not built. It needs root or a delegated tree, which many containers lack. |
| `RLIMIT_DATA` | Tried. Under a limit of 200 MiB, a Go program allocated and touched 1 GiB in one piece. The runtime reserves addresses first, and Linux does not count making them writable as growth. |
| `RLIMIT_AS` | Chosen. An idle child has reserved about 1.4 GiB, so the limit is set relative to that. The runtime reserves 64 MiB at a time, so untouched ballast fills what is too much. |
| Everything in a child | Built and measured. Small queries take two to three times as long. |
| A child unless the work is provably small | Chosen. The proof lists what is known to be harmless, so a function that Prometheus adds goes to the child. |

`BenchmarkStock`, in milliseconds: the median and the worst of three alternating runs on a busy machine, with no network between the nodes. "Before" is the parent of ea840b2.

| Query | Before | Now | Always in a child |
|---|---|---|---|
| `vector(1)` | 0.10 (0.10) | 0.12 (0.13) | 0.42 (0.43) |
| A rule with a subquery, 20 series | 0.31 (0.33) | 0.35 (0.36) | 0.89 (0.98) |
| A graph with `label_join`, 20 series | 0.60 (0.62) | 0.53 (0.65) | 1.68 (1.70) |
| A graph with `scalar`, 20 series | 1.27 (1.51) | 1.32 (1.37) | 2.74 (3.03) |
| `sort_desc` of 3,000 series | 13.4 (13.9) | 14.2 (14.7) | 18.8 (19.7) |
| A graph with a subquery, 3,000 series, now in a child | 313 (321) | 347 (354) | 333 (390) |

So a small query costs some tens of microseconds more than it did, and a large one about a tenth more. Queries that have a plan do not come this way at all.
A child that has answered a small query holds under 4 MiB of its own. The first query on a node, which starts one, took 14 to 35 ms.

## How much memory a child gets

Giving each child the most that a query may have would let a tenant run only one. So a child starts with a guess, which is borrowed from the tenant's share like any other memory of a query, and a query
that runs out starts again with four times as much. The shares already leave room for every other tenant, so the children needed no fairness of their own, only a queue for each tenant.
The limit is on addresses and not on touched pages, and the engine allocates room for every step of every series. A query of many sparse series is therefore refused sooner than its resident size would require.

On two cores with `--memory 1GiB`, one tenant ran 40 hostile rules and 16 hostile queries at a time for 20 seconds. Another tenant's sandboxed query took 3.4 ms in the median and 59 at worst, against 2.7 and 9.5
before the attack. The newest output of its sandboxed rule was at most 3.16 s old, against 3.13. That is one run.

## What went wrong

- The child first used Go's soft memory limit and its concurrent collector. On a busy machine, garbage reached the hard limit before the collector had finished, and a rule that needed little was refused for memory.
  The child's collector now stops the world, after at most an eighth of the limit has been allocated. A quarter [was still too much](changed-fault-tests.md#a-second-reader-of-the-safety-fixes).
- On a node of 128 MiB, children had a limit of 2 MiB and crashed. The heap grows by 4 MiB at a time, so the ballast spilled into another arena. The least is now 5 MiB.
- A rule that is crowded out [waits for a reserve](rules-short-of-room.md), which was first come, first served. In a simulation, a rule waited behind all ten of another tenant's. Now each tenant has one place in that queue.

## The fuzzer

`TestRandomHostileQueries` builds expressions from the parser's own list of functions, with extreme strings, ranges and numbers, and sends them four at a time to a real node of 384 MiB. It watches
what the node and its children have resident. `make test` runs 200 fixed queries, and this runs more:

    go test ./test/cluster -run RandomHostile -v -hostile.seed 10000 -hostile.queries 5000 -hostile.overrun 700ms

Of the first 5,000 queries, 1,180 were refused for memory and 351 for time. At most 169 MiB were resident, and with a timeout of 300 ms the slowest took 411.
Seed 15802 then filled the node from outside the sandbox: a `label_replace` that has a plan, whose pattern has 15,000 capturing groups.

## What is left

- Only Linux enforces the limit. Under the race detector it is several times looser, to leave room for the detector's own memory.
- A rule that needs more than its tenant's share has free and takes over a second can wait for [the reserve](second-attack.md#the-reserve) behind another tenant's, which can take `max_query_seconds`.
- A tenant's own slow queries can keep its other sandboxed ones waiting. A rule that is too slow holds up its group for `max_query_seconds` each time that it is tried again.
- Native histograms always go to a child, since a sum of them has no useful bound.
