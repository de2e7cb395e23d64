# One pool for CI, filled by measured load

Date: 2027-01-10. Status: current.

**Problem.** CI took 26 minutes on 32 cores, and had refused several days' work. Its stages ran one after another, so each waited for its own longest test. The table of costs lacked 239 of the 716 tests of real processes,
each of which was guessed at two minutes and started ahead of those that really are long. The tests that it had used a quarter of the cores that they reserved. [The first round of this](shorter-ci.md) had raised the reservations to stop failures on a crowded machine.

## What changed

No seed, load, limit or assertion did, and nothing is retried.

| Change | Why this way |
|---|---|
| The fault runs and the package tests join the tests of real processes in one pool | Three tails become one |
| The pool reserves as much as before, and takes up to 1.6 times its cores while the machine is calm | Lowering the reservations outright had brought failures. With this rule a crowded machine behaves as it did before, and so does one that cannot be measured |
| Calm means under 65% of the processors, 15% of the time waiting for disks, and 75% of the memory, over two seconds | The kernel's own figure for processor pressure counts the idle-priority work as waiting, so it would never be calm. We count the time that is not `nice` |
| The pool fills only the share of its cores that the host has granted in the last minute, and at least 45% | Added after a run of b7dc743e on a host that withheld half. All 32 cores were reserved, and six fault runs timed out |
| Lint, the simulations, the chart and the three packages that run wholly on fake time run underneath, at idle priority | Waiting for a processor cannot fail them |
| `make lint` fails if a test of real processes has no row in `test/pool/costs.txt` | The table went stale unnoticed |
| The raced `TestFleets` plays each of its two settings in a process of its own | See below |

We did not measure each change alone: a run takes a quarter of an hour, and needs the machine.

## What went wrong

- Confirmation made `TestFleets` play every scenario twice. Under the race detector that one test then ran for 24 minutes on one core, seven after everything else had ended, and we stopped it. It still plays its seed twice in one process, to compare the traces.
- `make test-sim` stops at its first failing command, so the first run showed one of three failing seeds.
- `short-pause` had passed only by the luck of its seed. One more log entry at each election moved its slowest page from 104.5 s to 111.5, over the limit of 110. The product was mended, and [other seeds still miss](bugs/README.md#late-data) (F522, T1526).
- One node found its port taken. Tests claim their ports across processes, and a script that picked its own ran on the machine at about that time. We did not prove that it was the cause.
- Times that are recorded at idle priority are several times too long. For those three packages the table has each test's processor time as its duration.

## The runs

All on 32 cores, with the libraries already compiled.

| Commit | Machine | Seconds | Result |
|---|---|---|---|
| 001b0eb5 | Shared with other work at idle priority; the old table of costs | 1,610, when the raced `TestFleets` was stopped | The port; two tests that a change of behaviour had outdated; one seed of `TestSimulation`. All 48 fault runs passed |
| 38605726 | To itself, in a fresh clone | 870 | Passed. Building took 32 s, `make test` 29, the pool 807, and the work underneath it 760 |
| fdb72cec | The same | 867 | Passed |
| 375ddd35 | Another machine | 937 | One seed of a ruler's test, by chance: [V1000](bugs/v1000-a-resolved-page-was-repeated-as-firing.md) |
| 0571d6ba | Shared with other work | 1,411 | Seven tests. Five were four bugs of the product, since fixed. Two are [V1001](bugs/v1001-two-writes-stalled-in-a-crowded-ci.md) |
| ab0b15be | To itself, on a slow host | 1,695 | Passed. `make check-cost` then took 4.75 cores for 9bd76629, which had taken 2.3 on the host of the runs of 870 s |
| fd2f5d0a | To itself | 1,363 | Passed |
| 51e0487b | Shared with other work at idle priority | 1,285 | One test, which [counted a promised notice as false](changed-tests/notices-while-the-balancer-is-down.md#one-for-each-rule). Tracing it found a true duplicate too |
| 0c3ceae7 | To itself, but for its first two minutes | 1,195 | A stale list of the journal's pages, and a test without its row in the table of costs. All else passed |
| b64accf7 | To itself | 1,017 | Passed |

In the run of ab0b15be the raced `TestFleets` took about 24 minutes, and the pool stops a test at 30. Split it further before it grows.

In the runs of 870 s the pool used 20,000 processor seconds and the work underneath 6,700, which is 840 s of all 32 cores. So only cheaper tests can shorten it much further.
