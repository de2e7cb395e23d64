# T900: a recorder that was turned to a new recorded input stored its default, and paged

Area: Rules and the pager

## How it showed

An outside test of the core found it, in 2 of 2 runs, and also in 1a1dfa2e. Two rules recorded `count(up == 1) or vector(0)` and `up unless up == 1`. One `rules apply` moved `up == 1` into a new group, and had both read that. Until that group's first window they recorded 0 and every host, and 16 alerts paged.

## The cause

Since [T803](t803-an-edited-recorder-stopped-recording.md), a running recorder is evaluated although its new input has not begun. Its readers wait only if they then find nothing. A default gives something wrong in place of nothing.

## The fix

A running recorder is passed over, as an alert is, if the new input is its only selector, and the lack of that would make it give series, as in `count(healthy) or vector(0)` and `absent(healthy)`. It then has nothing else that it could miss.

## What was tried and undone

d957b5ca also passed over a rule that has other selectors. That lost true pages: [T1100](t1100-a-recorder-with-a-default-stopped.md). Passing over only where the edit has replaced a selector would lose them too, when `errors unless raw` becomes `errors unless recorded`. Keeping the old expression meanwhile would be wrong if the edit has changed its unit, and the readers' thresholds with it.

## The second fix

A recorder with other selectors is evaluated with a *stand-in*: until the new rule has begun, its expression takes the place of the selector that has a default. So the recorder neither stores that default nor misses its other inputs. A range gets one point, or a subquery if its slope is taken, and a chain of new rules is followed.

A stand-in that fails is left out, since that rule will record nothing either. There is none for a selector with an offset, which finds nothing after the first window too, or for a rule that reads `ALERTS` or the future.

## What it cost

A recorder that is passed over keeps its last values until the input's first window, which is five minutes at most. One with a stand-in takes two more queries in each window for as long, and one of them is the new rule's, at the recorder's pace.

## The tests

`TestARecorderThatIsTurnedToANewInputRecordsNoDefaultInItsPlace` in `internal/ruler`. `TestARecorderWithOtherInputsRecordsNoDefaultInPlaceOfANewOne` has the recorder with other selectors, and `TestARecorderThatIsTurnedToANewInputRecordsWhatItDidBefore` compares eight such edits with a rule that is left alone. `TestARecorderThatIsTurnedToANewInputStoresNoDefault` in `test/cluster` runs a real node.
