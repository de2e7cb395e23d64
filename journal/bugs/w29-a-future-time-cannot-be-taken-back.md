# W29: an `@` in the future could not be taken back

Area: Rules and the pager

## How it showed

A second reader of [W28](w28-a-long-offset-cannot-be-taken-back.md) made a group with `load @ 4000000000`, and then mended it. That was in the ruler's tests, which do not go through the API. The mended alert never paged. If the group was deleted instead, the groups that read its metric went on waiting for it.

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

A second reader posted that group to a real cluster, and got 400: the API refuses, as it did at 18c2b0d, an `@` that is later than its node's time. So only a group that was accepted by a node whose time was ahead can meet this bug.
The fix itself was only read. It acts only if the old revision's `@` was still to come when that revision ended, so it takes no window from a group that was accepted at the right time.
