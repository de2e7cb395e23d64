# E136: after a lost block is given up, a refreshed panel lacks its samples and says that it is complete

Area: Queries, the UI and the commands

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** wrong answer (silently short)
- **Takes:** an ordinary fault, and the manual's steps for it. Then any large panel that is refreshed.
- **Promise:** "Otherwise the result is explicitly marked incomplete, never silently short" (B10). While a recovery is open, "Answers are marked incomplete", and "queries with `partial_response=false` fail" (docs/backup.md). "The answer is the same as without the cache" (Q7).
- **Shown:** 3 of 3 runs. The control, with `Cache-Control: no-store`: 0 of 3.

The bucket loses a block with four hours of samples, and the operator gives it up. A panel over eight hours has 241 of 481 steps, and is rightly marked `incomplete: a recovery`. Its refreshes have the same 241 steps, `"complete": true` and no warning. One with `partial_response=false` gets 200, and not 503.

The same happens with `restored_loss_at`, which a restore sets, once the panel's newest steps are ten minutes past it.

## The cause

`query.(*read).keep` refuses an answer only if `len(r.recoveries) > 0`. Losses that the catalog knows are in `r.losses`, and `coverRecoveries` marks them only after the answer is kept. On a refresh, `evaluateNewest` repeats `noteSelection` and `noteUncopied` for the reused steps, but not `noteLosses`. The newest steps do not reach into the loss, so nothing marks the answer. Sure.

## The same mistake elsewhere

A recovery of the catalog is among those losses too. By reading, `readAnnouncements` also bypasses `noteLosses`, though it reads a day further back than its query. Make one function note everything that depends on a task's range, and call it for the whole range whether or not steps are reused.

## The fix

One function, `noteRange`, notes all that the catalog knows of a range, for the steps that are read and for those that are reused.

## The test

`TestAPanelIsMarkedForALossThatOnlyItsReusedStepsReach`.
