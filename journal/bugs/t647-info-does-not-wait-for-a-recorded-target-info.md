# T647: an alert with `info()` does not wait for the rule that records `target_info`, and pages falsely after an outage

Area: Rules and the pager

Harm: False pages

**This bug is open.**

## Known issue

An alert with `info()` does not wait for the rule that records `target_info`, and pages falsely after an outage. It takes an ordinary fault.

## How it showed

An outside test of the operator's tools found it. Shown: 2 of 2 runs; the control, with a join in place of `info()`, passed 1 of 1.

One group records `target_info` for each pod, and an alert in another reads it by `info(...)`. The node is killed for 50 s, in which new pods start. The sender then delivers everything.

Expected: no page. A query of the alert's expression is empty at every second.

Got: the alert's group catches up ahead of the recorder, finds the new pods without their labels, and pages.

## The cause, as the tester gave it

`inspect` in internal/ruler/rules/graph.go does not know the selector that `info` implies, so `findDependencies` finds none. T644 has the same cause.

## The same mistake elsewhere, and a fix that would end its whole kind

By reading, a recording rule with `info()` stores wrong labels in the same way, and `selectorsOf` in replay/record.go has the same gap. Have one function say what an expression reads.

## What has been tried

No fix has been tried yet.

## The test

`TestAGroupThatCallsInfoDependsOnTheRecorderOfTargetInfo` in `internal/ruler/rules` shows it. It checks the missing dependency, and does not play the outage.
