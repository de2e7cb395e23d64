# W21: a new group recorded for the time before it was made

Area: Rules and the pager

## How it showed

A second reader found that the fix of [W3](w3-a-new-recorder-leaves-a-hole.md) had narrowed [promise R5](../../test/promises/PROMISES.md). A recording group that was made at 300 s, in an outage, recorded from 44 s on, and an alert on it fired from 50 s.

## The cause

That was the fix's intent: a new recorder began where its readers were. It stood in for the old definitions, which were gone.

## The fix

The promise has its old words again, and a new group begins when it is made. The hole that W3 was about is closed from the other side: a deleted recorder, and a reader that is edited, [finish their windows by their old definitions](w19-an-edit-reaches-back-into-a-hold.md).

## The tests

`TestANewGroupRecordsNothingForTheTimeBeforeItWasMade`, in `internal/ruler`, failed on the code from before the fix. W3's tests pass unchanged.

## What it cost

Until an upgrade is finalized, a recorder that is renamed in a hold leaves W3's hole again, and a breach in it can be missed. That is part of [W25](w25-an-edit-without-a-kept-revision.md).

## What failed first

Nothing.

## How it was attacked

A second reader renamed an alert's group in two kinds of hold and without one, in the ruler's simulated world. The new group never fired for a time before it was made. The old one's last page is [W27](w27-a-renamed-group-resolves-its-successor.md).
