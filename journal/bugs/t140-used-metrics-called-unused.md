# T140: `tidemark metrics --unused` lists metrics that a firing alert and a saved dashboard read

Area: Storage, backups and imports

## How it showed

An outside test of 1a1dfa2e found it. Shown: 3 of 3 runs on real processes, and once on a cluster of three; the control without the trigger passed 3 of 3.

1. An alert takes its label `team` from `{{ with query "owner_info" }}`, and an annotation from `query "runbook_info"`. It fires, with the team that it has read.
2. A saved dashboard, which nobody has opened since the nodes started, has the panels `{__name__=~"mem_(active|dirty)_bytes"}` and `disk_${op}_bytes`.

Expected: those four metrics are in use, or the answer warns.

Got: all four are listed as unused, with no query, group or dashboard, and no warning. The page then says to drop what nobody needs. That loses the data for good, and takes away the label by which the page is routed.

## The cause

The survey knew only a group's flow, which leaves out the queries of templates. In dashboards it looked only for whole words.

## The fix

Groups are asked through `rules.ReadsOf`, which has their templates: see [T644](t644-retention-deletes-what-info-reads.md). Counting those queries as they run would miss an alert that has not fired lately.

A panel's query is searched for matchers on the name, names with variables in them, and `info`. A variable stands for any text. One that is a whole name would make every metric used, and may as well be the `$k` of a `topk`. So it counts only by the values that the dashboard lists. If its values come from a query or are typed in, the answer warns, as it does for a template that makes up its query.

## What it cost

`disk_${op}_bytes` also keeps metrics off the list that no value of `op` names.

## The tests

`TestMetricsThatTemplatesAndPanelsReadAreNotCalledUnused` in `test/cluster`, and `TestWhichMetricsAPanelReadsWithoutNamingThem` in `api/insight`.
