# E232: a recording rule that is moved, and moved back within an interval, has its series marked stale

Area: Late data

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** false page, a false resolution with a repeated page, and a wrong recorded value
- **Takes:** plain use: a change of rules that is taken back within seconds. Nothing fails
- **Promise:** "a series that a rule stops producing is marked stale", and "To move a recording rule to another group, add it to the new group first." (docs/rules.md). Here some group has the rule at every moment
- **Shown:** 3 of 3 runs, in 24 of 30 tenants. The control, a move that stays: 0 of 10 tenants

`instance:up` is added to a second group and taken out of the first. Five seconds later it is added to the first again, and taken out of the second. Both groups run every 30 s.

The first group's next window has the rule, but holds a stale marker in place of its value. The series is absent for a whole interval.
So `up unless instance:up` pages. `instance:up == 1`, which is true throughout, resolves and pages again.

Random edits with `tidemark apply --prune` met this twice in 63 tenants.

## The cause

Fairly sure, from reading. `step.endMoved` (`internal/ruler/define.go`) looks for heirs in other groups, and in its own group's next revision only. The second group's revision with the rule never has a window. The first group's revision that gets the rule back is not looked at.

So `estate.endOf` (`internal/rules/handover.go`) marks the series at the group's own next window. The first sample for a time stays, so that window's value is dropped.

## The same mistake elsewhere

Not seen. Find heirs in the revision that is in force at each group's next window, for the group itself too.

## The fix

The later revisions of the group itself count as heirs too, if they began within the lateness. Without that bound a rule that came back a minute later counted only if the group was behind, which `TestFaultsOfRecordersBesideAHeldSenderOnlyDelayPages` found.

## The test

`TestARecorderWhoseMoveIsTakenBackLeavesNoStaleMarker`.
