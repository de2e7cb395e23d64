# The second fixes of 0.6

Date: 2027-01-10. Kind: record. Status: current.

**Problem.** [The first fixes](the-first-fixes-of-0.6.md) left 165 bugs open, five of them worse than in f5a61808, and had not touched those that show at the system's limits.

## What was found and fixed

Of those 165, 38 are closed. Of the five, G205, G220 and G254 are fixed, most of G201 is, and G251 stands. 43 more were found, and 35 of those are fixed. [The changelog](../CHANGELOG.md#fixed-in-060) lists the fixes, and [the known issues](../docs/known-issues.md) what is left.

| Found by | Bugs | Still open |
|---|---|---|
| [Outside tests of 5805f5d4](outside-check-of-the-first-fixes-of-0.6.md) | 24 | G302, G304, G322, G346 |
| Outside tests of 3c874088, of the newest fixes to writes and restores | G360 to G365, G370 to G376 | G363 |
| Our own tests and reading | G400, G410, G430, G431, G440, G450 | G400, G431, G440 |

Most were in earlier fixes. Eight were in the second look at late samples, so that [has a new design](what-a-look-may-blame.md).

No outside test has yet tried that design, moved alerts, the newest fixes for HA pairs, the scheduler, HTTP/2 or the UI, or the fixes of G360 to G376.

## What was missed

- **Limits.** A nearly full cluster's alerts still do not recover from an outage (T295), and a flood's worst half minute stores 65% of the best. [The measurements](after-an-outage.md) say what stands in the way.
- **Late samples.** The oracle played 225 fresh histories, where 500 were wanted. The 134 that were late within `confirm_seconds` were right. Four of the other 91 lost a breach (G400). A rule still takes two reads a window.
- **Tests.** A second reader found [several changed tests](changed-tests/README.md) looser than before. Three were tightened again, and not read a second time.

## What was built and undone

| Fix | Why |
|---|---|
| A whole horizon for a backlog's next request ([E510](bugs/e510-a-backlogs-hold-ends-after-ten-quiet-seconds.md)) | Ended series delayed the catch-up after an outage |
| No bound on the time in which a retry keeps its names (G103) | It lost samples for good (G361, G362) |
| Keeping refused future points (A2), and the times of undated lines (A9) | The first brought deleted samples back, and the second dated a sample 63 s early |
| A narrower window for floods (E516) | It cost a fifth of the flood, and left p99 as it was |

## What they cost

`tidemark-lab bench --no-cache --warmup 35s --duration 60s` ran on f5a61808 and 7f9a1060 in turn, three times each, on a 32-core virtual machine that ran nothing else. No run had a wrong answer, or a false or missed page.

| | f5a61808 | 7f9a1060 |
|---|---|---|
| Cores | 2.46, 2.45, 2.60 | 2.83, 2.45, 2.63 |
| GiB | 5.99, 6.00, 6.00 | 6.35, 6.03, 5.96 |
| Dashboard p99, ms | 34.1, 30.8, 33.0 | 36.1, 32.8, 33.7 |
| Write p99, ms | 74.5, 74.7, 74.7 | 75.5, 74.5, 75.1 |
| Waiting for the host's processors, s | 3, 51, 3 | 3, 10, 15 |

The median of the cores is 7% higher, as it was after the first fixes, and the ranges overlap.

`make check-cost OLD=f5a61808` ran once on 7e53cdcf, on 16 cores. The host withheld none, but other tests used three of them.

| | f5a61808 | 7e53cdcf |
|---|---|---|
| Cores | 2.01 | 2.23 |
| Of those, calls between nodes; HTTP and admission; rules | 0.16; 0.19; 0.04 | 0.25; 0.24; 0.05 |
| GiB | 5.24 | 6.15 |
| Dashboard p99, ms | 51 | 91 |
| Write p99, ms | 102 | 130 |

That is worse in every row, and is not traced. It needs repeating on a quiet machine before any work on speed.

## What went wrong

- **CI refused 5805f5d4** for two tests. In `TestTwoRegionsEndAsOneThatNeverFails` [the sender stopped](changed-tests/a-sender-that-stops-at-two-regions.md), so the watermark was rightly held. The failure of `seed-7` was not reproduced (V1001).
- **Fake time hid a bug that showed in nearly every real run** (G305). The clock stood still between two readings.
- **A failing simulation hid the next.** `make test-sim` stops at its first command, so the runs of `TestFleets` that E510's fix had broken were found only when they were run apart.
- **The host withheld about half of the processors** for most of the time, so the timings on the bugs' pages are rough.
