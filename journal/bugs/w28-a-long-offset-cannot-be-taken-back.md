# W28: a long `query_offset` or negative `offset` could not be taken back

Area: Rules and the pager

## How it showed

A second reader made a group with `offset -1w`, as by a stray minus sign, and mended it a minute later. The mended alert did not page, and nothing said that it was delayed. It would have paged a week later. A `query_offset` of a day did the same.
Deleting such a group did not help the groups that read its metric, which went on waiting for it.

## The cause

Since [W19's fix](w19-an-edit-reaches-back-into-a-hold.md), a superseded revision evaluates every window before the edit. A revision that waits for a week after each window thus kept its group for a week, and nothing bounds the offset.

## The fix

If a later revision reads less far ahead, or has a shorter `query_offset`, the old one keeps only the windows that were due when it ended. Those are the ones that it would have evaluated by then without a hold. The next revision takes over the rest, so none is skipped.
A deletion counts as reading nothing ahead. It does not count as a shorter `query_offset`, because renaming a recorder with one would then leave a hole.

## The tests

`TestAnEditThatEndsAGroupsLongWaitNeedNotWaitAsLong` and `TestADeletedGroupThatReadsFarAheadHoldsUpNoReader`, in `internal/ruler`, are the cases that showed the bug. Both failed without the fix.

## What it cost

After such an edit, the windows that were not yet due are judged by the new definition, though they lie before the edit. A deleted group with a negative offset never evaluates them. A deleted group with a long `query_offset` still keeps its readers as far behind as it was, until it has finished.

## What failed first

Nothing.

## How it was attacked

A second reader edited groups with short and long offsets during a hold, with and without a change of leader, on a fake clock. A breach that the old definition owed still paged, and so did the new definition. An `@` in the future could still not be taken back, which was [W29](w29-a-future-time-cannot-be-taken-back.md).
