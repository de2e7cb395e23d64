# Rates in vector instructions

Date: 2027-01-08. Status: current.

## The problem

An hour's sum of rates took 7.7 µs of processor time for each evenly stamped series, and 14.5 for one of cAdvisor's. The aim was 3 and 6.
A loop in AVX2 existed, but only for windows that each move on by exactly one point. Uneven times never do, so they took a scalar loop, whose branches the processor guessed wrongly at every other step.

The invariant: **every processor gives the same bits, and those are Prometheus's.** Each loop is defined in Go. Assembly does the first elements, with the same operations in the same order, and Go does the rest.
Property tests in `codec/simd` and `query/kernel` run every level that the machine has against the portable one. The program builds for arm64 and macOS, where we have not timed it.

## The design

A rate is now four passes over all steps, none of which branches on a point.

| Pass | AVX-512 | AVX2 | Portable |
|---|---|---|---|
| Find each window's points | A binary search in registers, for 16 steps among 32 times | As portable | Each point is placed at its steps by a multiplication |
| Pick first and last times and values | A permutation of 16 neighbours, or a gather if they lie further apart | As portable | Loads |
| Factors | 8 steps | 4 steps | 1 |
| Rise times factor, and the exact sum | 8 steps | 4 steps | 1 |

Windows with a reset are then done again singly. A series with the same times as the one before reuses its windows, and its factors too unless it is near zero.
Decoding unpacks, accumulates and divides eight integers at once in AVX-512. AVX2 has no multiplication of 64 bits, so there only the division and the searches are in vectors.

`deriv` and `predict_linear` called Prometheus's function for each step. They now keep its four compensated sums in the four lanes of one vector, which also serves a rule's single window. Sliding sums would be quicker, but have other last bits.

## What was tried

- **Placing points, at every level.** We expected 0.3 µs for an hour, and it took over 1. The search in registers took a plain selector's hour from 2.0 to 0.8 µs, and from 2.7 to 1.1 with uneven times, in one run each.
- **We first tuned to the wrong data.** [The wide benchmark](read-benchmark.md) loads an hour in a minute, so its chunks are long and its head may hold much of the hour. A running node has a chunk of 20 points for each snapshot.
  `BenchmarkLiveNode` in `query/scan` has that layout. There the first vector decoder gained nothing for even times: 4.0 to 5.4 µs a series, against 4.8 to 5.0 before. Its three calls for each column cost what they saved.
  One pass for a short column, and quicker headers and rows, gave 4.2 to 5.3, which on that busy machine was no measurable gain either.
- **Joining short chunks when files are merged** (`20059215`) took those panels on to 3.3 to 3.8 µs, and did nothing for rules. But merging went from 19 to 66 ns for each point written, which is over a core at Harborlight's 24 million copies a second. Most points are never graphed, so we took it out.

## Results

The runs alternated between `3650af9d` and `87b0685a`, on three cores of an AMD EPYC machine so busy that one program's runs differ by up to twice. Queries used two of the cores. The later commit also has a new head and coordinator.

| Processor µs for a series' hour | Before | After |
|---|---|---|
| Wide benchmark, sum of rates, even | 6.0, 4.0, 5.9 | 3.7, 4.1, 4.2 |
| Uneven | 13, 8.6, 11 | 6.3, 5.5, 6.6 |
| `deriv` over 10 minutes | 114, 137, 130 | 31, 30, 31 |
| The panel with `predict_linear`, in all, ms | 347, 315, 267 | 119, 109, 108 |

| `BenchmarkLiveNode`, µs a series | Before, with AVX2 | AVX-512 | AVX2 | Portable |
|---|---|---|---|---|
| Even | 5.0, 5.1, 4.6 | 4.3, 3.1, 4.9 | 4.6, 5.4, 5.7 | 6.2, 6.3, 7.0 |
| Uneven | 6.3, 4.9, 4.6 | 4.2, 4.0, 4.5 | 6.5, 5.8, 5.3 | 6.9, 6.5, 7.2 |

So uneven times are about at their aim, and even ones miss it. On a running node's short chunks, reading is two thirds of the time. **With only AVX2 the new loops gain nothing there, and may lose a tenth.** `GODEBUG=cpu.avx512vbmi=off` shows that on any machine.
