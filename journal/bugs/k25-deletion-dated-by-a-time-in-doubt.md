# K25: a deletion of rules was dated by a time that was in doubt

Area: Clocks

## How it showed

A single node that knew itself to be two hours behind its logs accepted the deletion of a rule group, and dated it by that time. By reading, the group then gives up the windows that it still owes from before the deletion, so a breach in a hold would never page.

## The cause

The fix of [K23](k23-dated-by-a-time-in-doubt.md) covered what is posted. Since that of [W19](w19-an-edit-reaches-back-into-a-hold.md), a deletion has a time too.

## The fix

A deletion of rules waits for the doubt to end, as a posted group does. Revoking a token has no time, and never waits.

## The tests

`TestNoDeletionOfRulesIsDatedByATimeInDoubt`, on a real process, is the case that showed it. It failed twice of twice without the fix.

## What it cost

Rules cannot be deleted through a node whose time stays in doubt.

## What failed first

Nothing.

## How it was attacked

A second reader saw the test fail without the fix, and found by reading that every route which deletes rules waits. No other case was run.
