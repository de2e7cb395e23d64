# W114: a slow recorder that was made too late, and had gone, held a reader that was behind

Area: Rules and the pager

## How it showed

In an attack on [W111's fix](w111-a-later-recorder-holds-a-reader.md), in the simulated world. A recording rule was deleted in a gap while its reader was behind. Nearly two minutes later a new or an older group was given a slow rule of the same series, and then lost it again.
When the reader caught up, a breach between that rule's making and its first window never paged. It did at 755861b2, and it did if the rule stayed.

## The cause

W111's fix asked whether the group was made after the time that is read. What counts is whether the rule was made too late to be handed the gap's series, as for a rule that the state still has.

## The fix

A rule that is gone is dated by the first of the catalog's revisions that has it, and is then judged as any other. If that is the oldest revision, it is dated to its group's making, since a finished one may have had it. That leaves [W120](w120-a-rule-that-has-gone-has-no-date.md).
This takes the place of W111's fix.

## The tests

`TestASlowRecorderThatWasMadeTooLateAndHasLeftHoldsNoReader` and `TestASlowRecorderThatWasAddedTooLateToAnOlderGroupAndHasLeftHoldsNoReader`, in `internal/ruler`, miss their pages without the fix.
Of 24 histories, with three intervals, a new or an older group, and a rule that stays, is deleted, is replaced or is made faster, eight missed the page before the fix and none after it. No real nodes were run.

## What it cost

Nothing.

## What failed first

Nothing.

## How it was attacked

A second reader's [random histories](w113-a-finished-revision-takes-its-interval.md#how-it-was-attacked) added, removed and brought back a successor's rule, and deleted its group, while the reader was behind or looked back. They were played with and without this fix and W113's together. In the differences that were read in full, no false or lost page came from this one. No history had a wrong clock.
