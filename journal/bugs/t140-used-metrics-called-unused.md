# T140: `tidemark metrics --unused` lists metrics that a firing alert and a saved dashboard read

Area: Storage, backups and imports

Harm: Wrong answers

**This bug is open.**

## Known issue

`tidemark metrics --unused` lists metrics that a firing alert and a saved dashboard read. It takes plain use.

## How it showed

An outside test of 1a1dfa2e found it. Shown: 3 of 3 runs on real processes, and once on a cluster of three; the control without the trigger passed 3 of 3.

1. An alert takes its label `team` from `{{ with query "owner_info" }}`, and an annotation from `query "runbook_info"`. It fires, with the team that it has read.
2. A saved dashboard, which nobody has opened since the nodes started, has the panels `{__name__=~"mem_(active|dirty)_bytes"}` and `disk_${op}_bytes`.

Expected: those four metrics are in use, or the answer warns.

Got: all four are listed as unused, with no query, group or dashboard, and no warning. The page then says to drop what nobody needs. That loses the data for good, and takes away the label by which the page is routed.

## The cause, as the tester gave it

In internal/api/insight/metrics.go, by reading:
- `addGroup` knows only `Flow.Reads()`, which leaves out the queries of templates. The ruler's queries are not counted by `Uses.Note` either, so nothing sees them.
- `addDashboards` looks only for whole words, so it misses a pattern on `__name__` and a name with a variable in it.

## The same mistake elsewhere, and a fix that would end its whole kind

`retention.neededFrom` also goes by `Flow.Reads()`, so by reading it does not spare what a template has yet to read.

Count the selectors of templates' queries as they run, and also search a group's templates for names, since an alert may not have fired lately. In dashboards, take a variable for `.*`, and apply matchers on the name. Where a name cannot be known, warn.

## What has been tried

No fix has been tried yet.

## The test

`TestMetricsThatTemplatesAndPanelsReadAreNotCalledUnused` in `test/cluster` shows it.
