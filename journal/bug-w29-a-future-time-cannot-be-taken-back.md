# W29: an `@` in the future could not be taken back

## How it showed

A second reader of [W28](bug-w28-a-long-offset-cannot-be-taken-back.md) made a group with `load @ 4000000000`, and then mended it. Milliseconds in the place of seconds give such a time. The mended alert never paged. If the group was deleted instead, the groups that read its metric went on waiting for it.

## The cause

A group evaluates no window until the watermark has passed the latest time that it names by an `@`. A superseded revision first finishes its windows, and W28's fix knew only of offsets.

## The fix

W28's rule now covers that wait too. If a later revision names no time as late, and the time had not come when the old one ended, none of the old one's windows was due, and it gives way at once.

## The tests

`TestAnEditThatEndsAGroupsLongWaitNeedNotWaitAsLong` and `TestADeletedGroupThatReadsFarAheadHoldsUpNoReader`, in `internal/ruler`, each have a new case. Both failed without the fix. The first case, an edit during a hold, pages now.

## What it cost

The windows that such a revision never evaluated are judged by the new definition.

## What failed first

Nothing.

## How it was attacked

No second reader has attacked it yet.
