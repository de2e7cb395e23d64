# T922: a rule whose result had an empty label name stopped its whole group

Area: Rules and the pager

## How it showed

An outside test of clients and connectors found it, in 2 of 2 runs, and also in 1a1dfa2e. A group had the alerts `absent(x{""="a"})` and `vector(1)`. It never finished its first window, and the second alert did not page.

## The cause

`absent` makes labels of its matchers, and no partition takes a label without a name. The window took that refusal for a fault that would pass, and tried its write again and again.

The rule that was broken: each rule stands alone.

## The fix

The labels of each alert and each recorded series pass `storable`, which makes the partitions' own check. If they fail it, that rule fails, and its group goes on. Refusing the matcher as the group is loaded would miss the groups that are stored already, and any other way to such a label.

It costs one more pass over each result's labels.

## The test

`TestARuleWhoseLabelsCannotBeStoredFailsAlone` in `internal/ruler`.
