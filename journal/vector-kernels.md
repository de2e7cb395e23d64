# Rates in vector instructions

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
