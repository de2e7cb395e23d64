# T626: `increase` over a subquery of `sum_over_time` of deltas is 0, with no error

Area: Queries, the UI and the commands

Harm: Wrong answers

**This bug is open.**

## Known issue

`increase` over a subquery of `sum_over_time` of deltas is 0, with no error. It takes plain use, with an unusual query.

## How it showed

An outside test of clients and connectors found it. Shown: 3 of 3 runs on real processes; the control, with the forms that are rewritten or refused, passed 1 of 1.

Five orders come every 10 s, as deltas. `increase(orders[1m:10s])` is 30, and `increase(max_over_time(orders[10s])[1m:10s])` gets 422. With `sum_over_time` or `avg_over_time` in that place the answer is 0, complete, and has no warning.

## The cause, as the tester gave it

`appendSampled` in internal/query/deltas.go looks through only `first_`, `last_`, `min_` and `max_over_time`. The others' results are taken for running totals.

## The same mistake elsewhere, and a fix that would end its whole kind

Refuse every `*_over_time` of deltas there that keeps their unit.

## What has been tried

No fix has been tried yet.

## The test

`TestTheIncreaseOfSummedDeltasIsRightOrRefused` in `test/cluster` shows it.
