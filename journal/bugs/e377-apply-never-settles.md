# E377: `apply` never settles for a budget with `values: {}`

Area: Storage, backups and imports

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind** other
- **Takes** plain use, such as removing a budget's last exception.
- **Promise** "A second `apply` changes nothing." "`tidemark diff` exits with 3 if the tenant differs" (docs/as-code.md).
- **Shown** 4 of 4 runs. Control, without the empty map: 0 of 2.

`settings.yml` has `series_budgets: [{label: job, max_series: 6, values: {}}]`. Every `apply` prints "updated settings series_budgets", and `diff` exits with 3 for ever. So a check for drift always fails.

## The cause

Sure. `SeriesBudget.Values` has `omitempty`, so the answer lacks it and the client reads a nil map. `Settings.Has` compares that with the file's empty map by `reflect.DeepEqual`, in `Settings.Copy` (tenant/settings.go).

## The same mistake elsewhere

An administrator's folder with `own_limits: {max_series: 5}` never settles either (seen once), since `isSettled` clears `OwnLimits` first. Compare settings by their canonical JSON, and test for every setting that applying twice changes nothing.

## The fix

`Settings.Has` compares the JSON of the two values.

## The test

`TestEverySettingIsSetByOneApplyAndSettledByIt`, which takes the list of settings from the program.
