# T501: a refused deletion of a dashboard offers to overwrite it

Area: Queries, the UI and the commands

## How it showed

An outside test of the UI deleted a dashboard that somebody else had just saved. It was offered "Replace theirs", which overwrote their work and deleted nothing. Saving a deleted dashboard said that it had been changed.

## The cause

The page kept only the status 412, and took it for a save that had met a change. "Replace theirs" also sent no condition, so it overwrote any later version unasked.

## The rule, and the fix

Nobody's work is lost without a question that is true. A `Conflict` in `dashboards/store.ts` says what was refused and what is stored now, and the notice and its buttons follow from it. Every write has a condition: insisting applies to the version that the user was told of. Deleting what is already gone succeeds.

## The cost

One more read after a conflict.

## The test

`TestAConflictOverADashboardOffersWhatWasAskedFor` has the four pairs of saving or deleting with their change or deletion.
