# T900: a recorder that was turned to a new recorded input stored its default, and paged

Area: Rules and the pager

## How it showed

An outside test of the core found it, in 2 of 2 runs, and also in 1a1dfa2e. Two rules recorded `count(up == 1) or vector(0)` and `up unless up == 1`. One `rules apply` moved `up == 1` into a new group, and had both read that. Until that group's first window they recorded 0 and every host, and 16 alerts paged.

## The cause

Since [T803](t803-an-edited-recorder-stopped-recording.md), a running recorder is evaluated although its new input has not begun. Its readers wait only if they then find nothing. A default gives something wrong in place of nothing.

## The fix

A running recorder is passed over, as an alert is, if the lack of that input would make it give series. `hasDefault` finds those selectors: on the right of `unless`, in `absent` or `scalar`, in an operator that fills, or on the left of an `or` whose right is a constant, such as `vector(0)` or `up * 0`.

Passing over all but a plain `a or b` would bring T803 back for `sum(a or b)`. Keeping the old expression meanwhile would be wrong if the edit has changed its unit, and the readers' thresholds with it.

## What it cost

Such a recorder keeps its last values until the input's first window, which is five minutes at most. `new or other` still records `other` meanwhile, as Prometheus does.

## The test

`TestARecorderThatIsTurnedToANewInputRecordsNoDefaultInItsPlace` in `internal/ruler`.
