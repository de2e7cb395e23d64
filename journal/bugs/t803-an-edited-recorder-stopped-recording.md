# T803: a running recording rule stopped for up to five minutes when it was given a new input

Area: Rules and the pager

An outside test of [T311's fix](t311-a-new-group-skipped-all-its-rules.md) found it, on real processes. That fix caused it, and no release had it.

## How it showed

`all:errors` recorded `errors`, and another group alerted on it. The user added a group that records `batch:errors` every five minutes, and edited the rule to `errors or batch:errors`. It then recorded none of 25 points, and a breach of 19 s never paged.

## The cause

T311's fix had one mechanism pass over both alerts and recorders. For an alert that is turned to a new input, that keeps its pages. For a recorder it also withholds the series that it had all along.

## The fix

We had asked one question where there are two: whether to evaluate a rule, and whether all of its output has begun. A running recorder is now evaluated, as in Prometheus. Its readers still ask the second question, so an `absent` on it waits if the edit has left it empty.

## The test

`TestARunningRecorderGoesOnWhenItIsGivenANewInput` fails without the fix.
