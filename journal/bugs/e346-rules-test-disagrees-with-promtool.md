# E346: `rules test` fails tests that pass in promtool

Area: Storage, backups and imports

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** other
- **Takes:** plain use
- **Promise:** "`tidemark rules test` runs promtool's test files" (docs/as-code.md). Its list of differences has neither of these.
- **Shown:** 3 of 3 runs. The control, which lists the series once and does not read the alert's age, passed 1 of 1.

1. A test lists one series twice, and the later entry overrides the earlier. promtool goes by the later entry. Tidemark keeps the first value of each time, so the expected alert does not fire. Of 185 real test files that promtool passes, this fails one.
2. `ALERTS_FOR_STATE` is a second too low. An alert that became active at 2m has 119, so `time() - ALERTS_FOR_STATE` at 5m is 181, and not 180. The ruler's own code has no such offset.

## The cause

1. `insert` in internal/cli/ruletest/store.go keeps the first value, also for `input_series`. Sure.
2. `Trial.Step` in internal/rules/trial_offline.go runs the state's clock a millisecond ahead, and takes one off `ActiveAt` afterwards. But `ActiveAt` comes from the expander, whose time is not ahead. Sure.

## The same mistake elsewhere

Nothing else differed in 180 further cases, but for empty annotations and labels, where Tidemark is the tidier. Let a later entry replace an earlier one, or refuse it by name. Compare with promtool in CI, on tests whose expectations are empty, so that both print what they got.

## The fix

A later entry of `input_series` takes the place of an earlier one. A new alert's `ActiveAt` is now a millisecond ahead, like the rest of its state.

## The test

`TestRulesTestAgreesWithPromtoolOnRepeatedSeriesAndTheAgeOfAlerts`, whose file promtool passes too. CI does not run promtool on it.
