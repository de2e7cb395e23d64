# H3: one failed window silenced a rule for the whole hold

Area: Late data

## How it showed

A join was many-to-many for 20 s, as in any rollout. An hour later a host breached, and did not page until the hold was over.

## The cause

The range query of a replay fails if any of its windows does, and the rule then rested until its group had got that far.

## The fix

A replay finds the failing windows by halving its span, and passes over them, as the group's own windows will. A query that was merely too costly is not halved.

The failure may itself come of late data, such as a stale marker that has yet to arrive. The window would then succeed later, and might reset a `for`. So if any selected series lags there, an alert that was pending across it waits for its group, and so does a recording rule.

## The tests

`TestAFailedWindowDoesNotSilenceAHeldRule`. It fails on 18c2b0d, and passes now.

## What it cost

A rule that fails takes up to 100 more queries in one pass.

## What failed first

Nothing.

## How it was attacked

We asked what happens if the failed window succeeds later, which led to the second paragraph of the fix. `TestAnAlertThatIsPendingAcrossADoubtfulWindowWaits` pages falsely without it.

A second reader ran the test that first showed it again, as it was written, and it passes. Beyond that the fix was only read, and nothing was found.
