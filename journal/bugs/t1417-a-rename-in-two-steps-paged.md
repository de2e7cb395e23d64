# T1417: a recording rule that was replaced in two steps left a gap, and paged

Area: Rules and the pager

## How it showed

An outside test of a fix of [T1021](t1021-a-new-slow-recorder-holds-a-deleted-ones-readers.md) found it. That fix caused it. An SLO gets new labels and a new expression. Its new, slower group goes in, and the old one goes out over a lateness later. `count(slo) < 2` paged.

## The cause

The fix guessed that such a group has nothing to do with the old one, and so ended the old series before the new began.

## The fix

The guess is undone. The cost is that all of T1021 is open again, which is a delay of five minutes at most.

## The test

`TestARuleThatIsReplacedInTwoStepsLeavesNoGap` in `internal/ruler`.
