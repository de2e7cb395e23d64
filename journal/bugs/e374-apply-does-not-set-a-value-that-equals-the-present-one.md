# E374: `tidemark apply` does not set a value that equals the present one, so the administrator's later changes replace it

Area: Storage, backups and imports

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind** other; it can end in dropped samples
- **Takes** plain use.
- **Promise** `settings.yml` is "The settings that it names" (docs/as-code.md). "For these settings your value replaces the administrator's." "A limit that you set stays when the administrator raises theirs" (docs/teams.md).
- **Shown** 4 of 4 runs. Control, with `tidemark settings apply` of the same file: 0 of 2.

A team's folder has `max_series: 1000`, which is also the administrator's limit, `lateness_seconds: 15` and `metric_relabel_configs: []`. `tidemark apply` prints "Nothing to change." and exits with 0.

The administrator later raises the limit to 5,000, and gives `_default` a lateness of 60 and a drop rule. The team now has all three. Its `go_goroutines` gets 204 and is dropped, though its folder says to drop nothing. That lasts until somebody runs `apply` again.

`tidemark settings apply` with the same file keeps all three values. So one file has two meanings.

## The cause

Sure. `isSettled` (cli/apply_settings.go) compares a value with the one in force, and not with the team's own. The server's `KeepEqual` was made for this case, but the request is never sent.

## The same mistake elsewhere

An administrator's folder with `retention_days: 15` is passed over too, and the tenant then follows `_default` down to 2 days (seen once). Call a setting settled only if it is in `Overridden`, or in `OwnLimits` for a limit, with that value.

## The fix

A setting is settled only if the caller's own layer has the value: the tenant's overrides, or the team's own limits.

## The test

`TestEverySettingIsSetByOneApplyAndSettledByIt`, which takes the list of settings from the program.
