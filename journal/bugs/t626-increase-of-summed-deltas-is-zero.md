# T626: `increase` over a subquery of `sum_over_time` of deltas is 0, with no error

Area: Queries, the UI and the commands

## How it showed

An outside test of clients and connectors found it. Shown: 3 of 3 runs on real processes; the control, with the forms that are rewritten or refused, passed 1 of 1.

Five orders come every 10 s, as deltas. `increase(orders[1m:10s])` is 30, and `increase(max_over_time(orders[10s])[1m:10s])` gets 422. With `sum_over_time` or `avg_over_time` in that place the answer is 0, complete, and has no warning.

## The cause

The search for deltas under a counter's subquery looked through only the four functions that pick one point. The others' results were taken for running totals.

The broken rule: deltas count once, or the query is refused.

## The fix

`keepsTotals` lists every range function that makes a running total of a running total, and the search looks through all of them. Such a query of deltas gets the same 422, which says what to write. Recording rules go on using the shorter list, so none changes its result. A rate of a rate means no more for totals than for deltas, and is left alone.

At first it also refused `increase((total > on (host) sum_over_time(deltas[1m]))[1m:10s])`, which 0.3.0 answers rightly. An outside test of the fixes to pairs and SDK gaps saw that, and no release had it. A threshold, a comparison with `bool` and a scalar only steer the result, so the search uses the shorter list in them.

## The tests

`TestTheIncreaseOfSummedDeltasIsRightOrRefused` in `test/cluster`, and `TestSummedDeltasMaySteerTheSubqueryOfARunningTotal`.
