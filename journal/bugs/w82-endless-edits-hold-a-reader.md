# W82: before an upgrade was finalized, endless edits of a group held the readers of its alerts

Area: Rules and the pager

## How it showed

In an attack on [W25's fix](w25-an-edit-without-a-kept-revision.md), which caused it. A threshold was edited every 5 s, with a lateness of 15 s and no hold. An alert that read the group's `ALERTS` did not page for as long as the edits went on.

## The cause

The leader finishes the old windows by a revision that no other node knows, so readers wait until the newest has taken over. Each edit came before that, and the bound of four revisions counted only those with windows left.

## The fix

Finished revisions count too, until the newest has taken over. So a reader waits for four edits and one lateness at most, unless the tenant is held.

## The tests

`TestAReaderOfAlertsGoesOnThroughEndlessEditsOfWhichNoRevisionIsKept`, in `internal/ruler`, misses its page without the fix.

## What it cost

A fifth such edit in a row applies to the windows before it, as all did before W25's fix. Nothing changes once the upgrade is finalized.

## How it was attacked

A second reader saw the test fail without the fix. They read the bound against a fifth and a sixth edit, and one straight after the newest has taken over, and found no fault. They ran no real processes.
