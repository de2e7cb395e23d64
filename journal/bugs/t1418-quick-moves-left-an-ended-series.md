# T1418: a series that ended while its recorder moved several times was never marked stale

Area: Rules and the pager

## How it showed

An outside test of the fix of T903 found it. A chain of two recorders moves three times within seconds. In up to 3 of 40 chains, a series that ended meanwhile lingered.

## The cause

The old group and its heirs each left the marker to another.

- An heir looked only at the latest window of the groups that had just lost the rule, and not at the last of each.
- The old group found that the first heir lacked the series, but let a later home of the same rule, which it could not try yet, overrule that.
- A new heir relied on the old group to have tried its first window. That group does not if a third one is running, or if the window comes over an interval after its own end.

## The fix

An heir takes the last window of each such group. It relies on the old group only if that is the only other one, and has waited for it. Of the homes of one rule, the first that lacks a series ends it.

## What it cost

One more query for each group that has just lost the rule.

## The test

`TestQuickMovesOfARecorderLeaveNoEndedSeries` in `internal/ruler`.
