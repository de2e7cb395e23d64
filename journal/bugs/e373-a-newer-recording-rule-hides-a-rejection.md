# E373: a recording rule that is saved during a rejection hides it

Area: Queries, the UI and the commands

Harm: Wrong answers

Cause: Unmarked answers

**A part of this bug is open.**

## Known issue

Records that `rules replay --record` makes over the time of a second writer or of repeated deltas have no `rejected:` warning, unless their rule was running then. The command itself prints it. No test shows it yet.

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind** wrong answer, and a false page without its warning
- **Takes** plain use: a full series budget, and a new recording rule.
- **Promise** "Answers and rules that read those metrics over that time have a warning that starts with `rejected:`. So do answers and rules that read series recorded from those metrics" (docs/limits.md). "Answers that could have read a lost series have a `rejected:` warning" (docs/teams.md).
- **Shown** 4 of 4 runs. Control, with the rule saved before the first rejection: 0 of 2.

A job has five series and a budget of three, so every scrape gets 400. The team then loads `record: total, expr: sum(m)`, and an alert on `total < 4`. `sum(m)` answers 3, with the warning. `total` answers 3 as complete, with none. The alert fires, and its rule has no warning either.

By the code this lasts until the rejection is next renewed, up to five minutes later. If the rejections end before that, the short records stay unmarked for good.

## The cause

Sure. `Register.widen` (ruler/serieslimit/rejections.go) works out `Rejection.Recorded` from the rule groups of the moment at which the rejection is noted. `Rejection.Covers` ignores `Recorded`, so later refusals note nothing, and saving a group does not update it.

## The same mistake elsewhere

`rules replay --record` over the time of a rejection also leaves records without the warning (seen once). By the code, so do a rule that is edited to read the metric, a rule with a long range that is saved after the rejection, and the other causes, `conflicting_senders` and repeated deltas. Extend `Recorded` of every kept rejection when a group is saved or replayed.

## The fix

- Saving a group first extends each rejection that its rules can read, by their ranges and offsets, to what the tenant's groups will then record.
- A read of a recorded metric is warned for as long after a rejection as its rules reach back.
- `rules replay --record` stops at a time in which new series were rejected, unless a read of the record will have the warning too. At first it stopped for the other causes as well, but then [one stray sample stopped it](g344-one-stray-sample-stops-a-replay.md). Extending old rejections for a replay was not built: a tenant keeps eight, and each extension would merge two others.

## The tests

`TestARecorderThatIsSavedDuringARejectionDoesNotHideIt`, `TestARecorderThatIsSavedAfterARejectionDoesNotHideIt`, `TestARecordWhoseRangeReachesBackIntoARejectionIsWarnedOf` and `TestAReplayRecordsNothingThatWouldHideARejection`.
