# T900: a recorder that was turned to a new recorded input stored its default, and paged

Area: Rules and the pager

Harm: False pages

**This bug is open** in part.

## Known issue

A running recording rule such as `up unless healthy` stores wrong values, which can page, if it is turned to a metric whose group is added in the same step. That lasts until the new group's first window, as in Prometheus. Apply the new group first.

## How it showed

An outside test of the core found it, in 2 of 2 runs, and also in 1a1dfa2e. Two rules recorded `count(up == 1) or vector(0)` and `up unless up == 1`. One `rules apply` moved `up == 1` into a new group, and had both read that. Until that group's first window they recorded 0 and every host, and 16 alerts paged.

## The cause

Since [T803](t803-an-edited-recorder-stopped-recording.md), a running recorder is evaluated although its new input has not begun. Its readers wait only if they then find nothing. A default gives something wrong in place of nothing.

## The fix

A running recorder is passed over, as an alert is, if the new input is its only selector, and the lack of that would make it give series, as in `count(healthy) or vector(0)` and `absent(healthy)`. It then has nothing else that it could miss.

## What was tried and undone

d957b5ca also passed over a rule that has other selectors. That lost true pages: [T1100](t1100-a-recorder-with-a-default-stopped.md). Passing over only where the edit has replaced a selector would lose them too, when `errors unless raw` becomes `errors unless recorded`. Keeping the old expression meanwhile would be wrong if the edit has changed its unit, and the readers' thresholds with it.

## What it cost

A recorder that is passed over keeps its last values until the input's first window, which is five minutes at most.

## The tests

`TestARecorderThatIsTurnedToANewInputRecordsNoDefaultInItsPlace` in `internal/ruler`. `TestARecorderWithOtherInputsRecordsNoDefaultInPlaceOfANewOne` shows what is left.
