# T645: the history lacks the alerts that a retention rule has deleted, and does not warn

Area: Rules and the pager

Harm: Wrong answers

**This bug is open.**

## Known issue

The history lacks the alerts that a retention rule has deleted, and does not warn. It takes plain use.

## How it showed

An outside test of the operator's tools found it. Shown: 2 of 2 runs; the control passed 1 of 1. To save three hours, the script backfills the spell of `ALERTS`.

An alert with `env="dev"` fired three hours ago. The team keeps `{env="dev"}` for an hour. `tidemark rules history --from 5h` then lists nothing, with no warning and exit 0. A query of `ALERTS[5h]` warns `expired:`.

## The cause, as the tester gave it

By reading: `serve` in internal/api/historyapi/historyapi.go looks only at `Complete` and `ExpiredUntil` of the coverage, and drops its other warnings.

## The same mistake elsewhere, and a fix that would end its whole kind

Pass on all of the coverage's warnings. Seen once beside it: for a group with an interval of 2 h, the history invents a `firing` in the middle of a spell, since `lookBack` is 61 minutes.

## What has been tried

No fix has been tried yet.

## The test

`TestTheHistoryWarnsOfAlertsThatARetentionRuleHasDeleted` in `test/cluster` shows it.
