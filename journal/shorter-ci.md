# A shorter CI

Date: 2027-01-08. Status: current, but the stages that ran in turn have been replaced by [one pool](one-pool-for-ci.md).

**Problem.** CI took 40 to 45 minutes on 32 cores, and needed the machine to itself. `make test` alone took seven minutes there, which put it out of a newcomer's reach.

## Where the time went

We ran each test in its own process, and took its time and its processor time, with that of its nodes. This was one run, on a machine that others kept busy.

| Tests | How many | Seconds, added up | Processor seconds | The longest, s |
|---|---|---|---|---|
| Without nodes | 1,869 | | 6,260, with compiling | 700, `TestFleets` under the race detector |
| `test/cluster` under the race detector | 172 | 2,537 | 1,020 | about 100 |
| `test/cluster`, tagged `slow` | 235 | 8,524 | 1,772 | 252 |
| `test/e2e` | 38 | 1,679 | 592 | 217 |

All of that is five minutes of 32 cores. It took about twenty, because each of three stages waited for its longest test, and because the race detector keeps a process on fake time to one core: `ruler` had 1,074 processor seconds to get through.
The fault runs took 13 minutes, eleven at a time, since [they shared one process](bugs/c48-fault-runs-starved-on-a-busy-host.md) whose stalls made every run's senders late.

## What we did

- **One pool, longest first.** `test/pool` fills the cores by a table of recorded costs. A test of nodes is given half as much again as it uses, and half a core at least.
- **`TestFleets` runs beside the later stages.** It plays one seed twice, on one core, and cannot be divided.
- **Each fault run has its own process,** and its senders a higher priority than its nodes. We chose that over reserving cores, which would idle and would change how many cores the nodes see. We did not measure the two against each other.
- **`make test` is the tests that take under five seconds,** without the race detector: 1,616 tests then, with over 30 real clusters among them. In a fresh clone with an empty build cache, on four cores, it took 4 min 18 s, of which over three minutes were compiling. The modules had been downloaded before.

## What went wrong

- We gave all tests one prebuilt program, to save eight builds. One test replaces its program's file with a script that fails, and so over 200 later tests failed. Each now gets a copy.
- `TestTheHotPathsDoNotAllocate` is left out under the race detector, so CI had never run it. The new `make test` does, and found a new allocation in its first run.
- We expected to have to group small tests, to save starting 2,000 processes. A start takes a few hundredths of a second, so we did not.
- A test without nodes was first given only the share of a core that it had used, down to a quarter. We then recorded the costs on a crowded machine, where a starved test looks like an idle one. The next run put four busy tests on each core, and a query in `TestLongWorkOnFewSeriesPausesOften` passed its limit of a minute. The test is unchanged, and each such test now gets a whole core.

## The result

One run of d9245bdc on 32 cores, in a fresh clone with a warm build cache. The host took up to a fifth of the cores' time in the second stage, and seven more fault runs ran beside its end.

| Stage | Seconds |
|---|---|
| `build` | 18 |
| `lint`, `test-sim`, `test-packages` and `test-chart` | 473 |
| `test` | 31 |
| `test-clusters` | 294 |
| `test-faults` | 411 |
| In all | 1,229, where the aim was 1,200 |

On four idle cores, `make test` of that commit took 3 min 16 s with an empty build cache.
The second command of `test-sim` leaves half of the machine idle for a minute and a half. Starting it beside the first is the next thing to try. The table of costs is still the one from the crowded machine.
