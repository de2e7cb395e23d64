# Making pairs cheap to read

Date: 2027-01-08. Status: current, but always reading both halves [has been replaced](a-healthy-pair-reads-one-half.md).

## The problem

In [the wide benchmark](read-benchmark.md), nearly every query of a pair was slower than VictoriaMetrics's. An hour's sum of rates took 188 µs of processor time for each unevenly stamped pair, where a single series took 15.
The answers had to stay as they were, to the bit: [the choice of a half](one-whole-half.md) is what keeps a pair from paging falsely.

## First, a search for wrong answers

The tests of pairs have fixed seeds. Before changing anything we ran all those with random histories on fresh ones, against `3650af9d`.

| Tests | Fresh seeds | Failed |
|---|---|---|
| All of `shard/pair` | 76 | None |
| 17 of `query`, among them the oracle of whole halves, late halves and resharding | 17 | `TestAPairHasOneServersRateThroughARollingRestart`, 6 times |
| `TestASealedPairAnswersAsItsWholeHalfDoes` | 76 | Twice |

Neither is a broken promise. Each test asks for more than [the guarantees](../docs/guarantees.md) do, and its own seed happens not to reach the difference. We left both as they are.

- **The rolling restart** lacked a few steps of a rate, always over exactly two intervals. A smaller copy of the test had that in 50 of 6,000 histories with wrong clocks, and in none of 6,000 with right ones. In the eight that we read, the clocks made neither half scrape for over an interval, which is [Q7](bugs/q7-pair-looks-like-a-reset.md).
- **The sealed pair** differed both times at step 45, whose window begins at the first point after one half's outage. A rate takes its first point from the other half there, by design.

## What changed

| Cost | Change |
|---|---|
| Six binary searches and a whole choice at every step, to learn again that the target stamps its own points | The counts behind that verdict only grow with the span. So the part that 21 windows share bounds what speaks for it, and all that they cover bounds what speaks against. One verdict serves them all, and a doubt halves the stride |
| Finding every hole of both halves, which such windows never use | Holes are found when a window first needs them |
| A sweep with excuses, to list each time once | Two halves without stale markers are merged directly |
| A choice at each step before a series begins and after it ends | Those steps are passed over |
| Three passes to learn that a healthy pair is even and live | One survey, in vector instructions |
| An instant selector judged every point of the history | It judges only those in its range, and none whose time the preferred half has too |

`TestARunHasAtEachStepTheWindowThatWouldBeChosenThere` compares the shortcuts with a choice at every step. We also ran the old package beside the new on 30,000 random histories, with late halves and `up` among them. Runs, instants, raw reads and disputes were all the same.

A second round merges two uneven halves once, for their times, their turns and their disputes alike, and reads each half straight into the pair.

## Results

The runs alternated between `3650af9d` and `87b0685a`, on three cores of an AMD EPYC machine so busy that one program's runs differ by up to twice. Queries used two of the cores. The later commit also has a new head and coordinator.

| Processor time | Before | After |
|---|---|---|
| Wide benchmark, panel of 1,320 uneven pairs, ms | 246, 220, 221 | 54, 47, 47 |
| Panel of 2,772 even pairs | 59, 46, 45 | 37, 38, 35 |
| Rule of the even pairs | 31, 34, 30 | 26, 21, 26 |
| Rule of the uneven pairs | 32, 30, 25 | **39, 32, 31** |
| `BenchmarkLiveNode`, uneven panel, µs a pair | 89, 58, 76 | 17, 12, 14 |
| Even panel | 17, 12, 13 | 10, 8.0, 12 |
| Rule | 13, 11, 13 | 10, 7.7, 9.6 |

The rule that got slower spends over a third of its time following the pieces of the head. That benchmark leaves much of the hour there, where a running node has five minutes.
Over all 305 queries of the pair, VictoriaMetrics's time over ours was 0.81 in one run, against 0.48 in the baseline on other cores. The aim was 2. Both halves are still read whole, because an answer says whether they disagree, and that reading is now most of the cost.
