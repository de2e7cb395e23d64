# T161: an alert on one half of a pair fires falsely, while its replay says that it would not

Area: Queries, the UI and the commands

## How it showed

An outside test of 1a1dfa2e found it. Shown: 2 of 2 runs on real processes; the control without the trigger passed 1 of 1.

Both halves of a pair have current points of `node_up`. The team adds the alert `absent(node_up{__replica__="b"})`.

As a query the expression is empty, and `tidemark rules replay` lists no firing of it. The group is accepted, and the live alert fires at once, although half b is present.

The fine print of sending does say that rules know only whole pairs. But a query and a replay, the two ways to try a rule beforehand, both read halves. By the same cause `up{__replica__="b"} == 0` should fire in a replay and never in earnest; that was not run.

## The cause, as the tester gave it

`read.replicaLabel` in internal/query/read.go returns no label if `Options.Background` is set, as the ruler does. `Replay.evaluate` in internal/ruler/replay/source.go calls the ordinary query API, where it is not set. This is certain.

## The same mistake elsewhere, and a fix that would end its whole kind

`Options.Background` is both a priority and a meaning of selectors. T160 and T163 are related.

Refuse a rule whose selector requires the tenant's replica label, both when it is stored and when it is replayed. Better still, give the meaning an option of its own, which the replay asks for.

## The fix and the test

[The fix of T200](t200-a-deletion-of-one-half-changes-its-meaning.md) binds a selector to its tenant in one place, which remote read uses too. The tester's case now passes.
`TestALiveRuleAndItsReplayBothReadOneHalfOfAPair` in `test/cluster` checks that the live rule and its replay each read the half that they name.
