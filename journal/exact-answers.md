# A graph and a rule get the same bits

Date: 2027-01-01. Status: current.

**Problem.** For a counter that rises by exactly 1 a second, `sum(rate(c[1m])) >= 1` was true at most steps of a range query, and false when asked as instant
queries or of Prometheus. Someone who checks a rule against its graph would conclude that the rule is broken.

We had decided that the last bit does not matter in a graph of a sum, and [used a cheaper formula there](push-down.md). That was wrong: the node that computes the
sum cannot know that a comparison follows it. Our random tests compared to nine digits and kept comparisons away from sums, so they could not find it.

Looking for every value that depends on something other than the data found four:

| Value | It depended on | Now |
|---|---|---|
| `rate`, `increase` and `delta` inside a sum | Whether there was more than one step | The fast loop stays, with Prometheus's operations in Prometheus's order. |
| `avg_over_time` | The number of steps. Running sums give the exact total, but Prometheus divides its rounded total and the rounding error separately. | Each window is also added up plainly, which tells how Prometheus splits the total. Whole numbers skip that. |
| `stddev` and `stdvar` across series | The order of series, cores and nodes. Five small whole numbers were enough to show it. | Exact sums of the values and of their squares. |
| `sum` and `avg` across series | The same order, but only if the values differ enormously in size | The sum gains another term whenever two cannot hold it exactly. |

**Options for aggregations.** Sending every series to the asking node and adding them in Prometheus's order would match it to the bit, but gives up what makes large panels fast.
Handing hard cases to Prometheus's engine would make the choice of path depend on the order. Neither was built. An exact sum that is rounded once has no order at all.
It equals Prometheus's compensated sum whenever that one loses nothing, which was every case in the random test. Prometheus's mean and deviation depend on its own order, so they can differ from ours in the last digits.

**Cost.** Microseconds for one series at 241 steps, the fastest and the median of seven alternating runs on a busy machine (`BenchmarkSeries`, `BenchmarkFold`):

| | Before | After (ec94c9c) |
|---|---|---|
| `sum(rate(x[5m]))` | 2.0, 4.0 | 2.8, 4.0 |
| `sum(avg_over_time(x[5m]))` of fractions | 4.0, 5.3 | 6.3, 10.0 |
| Adding a row to a `sum` | 0.48, 0.62 | 0.59, 0.93 |
| Adding a row to a `stddev` | 0.45, 0.54 | 3.1, 4.4 |

On a real node, a sum of some 1,100 series at 241 steps took 7.6 to 8.1 ms of processor time before, and 7.6 to 8.4 ms after. With values a factor of 10^100 apart
in each group it took 10 to 12 ms, since those leave the fast loop.

**Tests.** `TestGraphsAndRulesAgreeToTheBit` compares range queries, instant queries and Prometheus's engine on clusters of two shapes.
`TestAggregationsDoNotDependOnOrderOrPlacement` shuffles values between tables, and checks sums against 4,096-bit arithmetic.

**When only the graph needs the engine.** A range query can fall back to Prometheus's engine while the instant query does not: because of a native histogram or a value over 10^140 at another step,
or a window function that is too much work over many steps. `TestAGraphThatNeedsTheEngineAgreesWithItsRules` found different bits for 10 of its 16 expressions, sums among them.
Making both choose the same path is impossible, since a rule does not see the graph's other steps. So the engine now hands the floats of each group to the kernels' arithmetic, through a function that only Tidemark can call.
A `sum` that never has a plan, such as one over a subquery with `@`, is left to the engine on both sides. That saves a pass over its samples, and its order shows only if values cancel by more than about 16 digits.
