# T645: the history lacks the alerts that a retention rule has deleted, and does not warn

Area: Rules and the pager

## How it showed

An outside test of the operator's tools found it. Shown: 2 of 2 runs; the control passed 1 of 1. To save three hours, the script backfills the spell of `ALERTS`.

An alert with `env="dev"` fired three hours ago. The team keeps `{env="dev"}` for an hour. `tidemark rules history --from 5h` then lists nothing, with no warning and exit 0. A query of `ALERTS[5h]` warns `expired:`.

## The cause

The history looked only at two fields of its read's coverage, and dropped the notice of a retention rule.

## The fix

It passes that notice on, and is then not marked complete. The false `firing` that was seen beside this, in a group with an interval of two hours, went with [T143](t143-history-misses-pages.md).

## What it cost

States are read from 61 minutes before the range, so the warning comes that much too soon.

## The test

`TestTheHistoryWarnsOfAlertsThatARetentionRuleHasDeleted` in `test/cluster`.
