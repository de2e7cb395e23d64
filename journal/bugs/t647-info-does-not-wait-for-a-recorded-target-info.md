# T647: an alert with `info()` does not wait for the rule that records `target_info`, and pages falsely after an outage

Area: Rules and the pager

## How it showed

An outside test of the operator's tools found it. Shown: 2 of 2 runs; the control, with a join in place of `info()`, passed 1 of 1.

One group records `target_info` for each pod, and an alert in another reads it by `info(...)`. The node is killed for 50 s, in which new pods start. The sender then delivers everything.

Expected: no page. A query of the alert's expression is empty at every second.

Got: the alert's group catches up ahead of the recorder, finds the new pods without their labels, and pages.

## The cause

The ruler did not know the selector that `info` implies, so it found no dependency.

## The fix

That of [T644](t644-retention-deletes-what-info-reads.md): one function says what a rule reads.

## What it cost

A rule with `info` waits for the recorders of `target_info`, as a join does. If that recorder also reads the rule's group, and a node of the last release runs it, the two disagree on whether they take turns. By reading, they may then wait for each other until that node is upgraded.

## The tests

`TestAGroupThatCallsInfoDependsOnTheRecorderOfTargetInfo` and `TestInfoDependsOnEachOfSeveralRecorders` in `ruler/rules` check the dependency, and do not play the outage.
