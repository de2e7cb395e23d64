# N4: an alert that flapped never paged through a tenant's own pager

Area: Rules and the pager

## How it showed

A rule fired for 6 s of every 8, with `group_wait: 10s`. Alertmanager paged, and the pager never did. With a receiver down, a later spell of 15 s erased the page for one of 20 minutes.

## The cause

A new group's wait ran from the arrival of its first alert. Each spell replaces the stored alert, and so began the wait again.

## The fix

When a group begins, its records are committed with that time, and it is flushed by that, as Alertmanager's timer would have it.

## The tests

`TestAnAlertThatFlapsStillPages` and `TestAShortSpellDoesNotEraseAPageThatIsOwed`, in `internal/pager/plan`. Both failed on the code from before the fix. The case with a real node and a real Alertmanager was run again, and both paged.

## What it cost

One more record in the log for each integration of each new group. The field needs cluster version 3, so the bug stays until an upgrade is finalized.

## What failed first

Nothing.

## How it was attacked

A second reader ran both cases again in the planner, and they passed. Nothing else was tried.
