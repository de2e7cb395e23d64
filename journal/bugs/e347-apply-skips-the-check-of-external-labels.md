# E347: `apply` skips the check of external labels if the same folder sets them

Area: Storage, backups and imports

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** wrong answer
- **Takes:** plain use: the first `apply` of a folder that comes from a Prometheus
- **Promise:** "If the tenant has external labels, `apply`, `diff` and `replay` refuse a new namespace that says neither" (docs/moving-from-prometheus.md).
- **Shown:** 3 of 3 runs. The control, whose tenant has the labels beforehand, is refused, and passed 1 of 1.

A team moves its Prometheus into one folder: the rule files as they are, and `external_labels: {cluster: eu-1}` in `settings.yml`.

`apply` sets the labels, then loads the rules, and exits with 0. The refusal that asks for `--external-labels` does not come, then or at any later `apply`, since the namespace is no longer new.

The rules now read every cluster's series, and record without `cluster`. `sum by (job) (queue)` should be 2, with `cluster="eu-1"`. It is 42, in a series that no dashboard of that cluster selects.

## The cause

`plan` in internal/cli/apply.go makes all its checks against the tenant as it is. `checkStated` in internal/cli/moving.go asks the cluster for the labels, and never sees `folder.settings`. Sure.

## The same mistake elsewhere

By reading, any check that depends on a setting meets the old value. Work out the settings that the tenant will have, and plan the pager and the rules against those.

## The fix

The plan of the settings works out the external labels that the tenant will have, and the plan of the rules checks against those.

## The test

`TestApplyFindsAFilesFaultBeforeItChangesAnything`.
