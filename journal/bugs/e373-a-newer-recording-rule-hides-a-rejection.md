# E373: a recording rule that is saved during a rejection hides it

Area: Queries, the UI and the commands

Harm: Wrong answers

Cause: Unmarked answers

**This bug is open.**

## Known issue

Records that `rules replay --record` makes over the time of a rejection have no `rejected:` warning. Nor do later records of a rule whose range reaches back into it. No test shows it yet.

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

## What has been fixed

Saving a group first extends each rejection that still lasts to what the tenant's groups will then record (`TestARecorderThatIsSavedDuringARejectionDoesNotHideIt`). The first script passes. A replay and a long range are left.
