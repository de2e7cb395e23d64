# T643: `rules replay --record` stores wrong values for good, from expired inputs and from rules in the wrong order

Area: Storage, backups and imports

## How it showed

An outside test of the operator's tools found it. Shown: 2 of 2 runs, both cases in each; the control passed 1 of 1.

Both follow "SLOs" in docs/teams.md, with `--from 3h`, and exit 0.

1. **Expired input.** `good` has a retention rule of an hour, and `total` has none. Their ratio over 30 minutes was always 1. For 50 minutes ago **0.35** is stored. The command prints an `expired:` warning after it has written. Answers from the recorded series are complete, with no warning.
2. **Order.** Group `a` records `sum({job="x"})`, and group `b` records a series with `job="x"`. The live rule gives 12, and the filled-in points are **2**. It goes by the groups' names, not their order in the file.

The command adds points only where there are none, so another run would mend neither.

## The cause

The replay noted the warning `expired:`, and wrote anyway. And it ordered rules by its own idea of what they read, which ignored a selector without a name.

The rule that was broken: a point that is filled in has the value that the live rule would have recorded, or is not written.

## The fix

An answer with `expired:` is not recorded. A binary search asks the cluster for the first window without that warning, so the command needs no copy of the rules of retention. The windows before it are a *hole*, unless they have points already, as when an aggregate outlives its input. Windows that read a hole are left out too, since they get no warning. So are those that read `ALERTS` which an alert of the file would have written. The command names each metric with a hole, and exits with 3.

Rules are ordered by [what the ruler says they read](t644-retention-deletes-what-info-reads.md). The ruler's graph itself would not do: it is of groups, and takes `sum({job="x"})` to read its own output, which would refuse a file that used to work. Where such a selector seems to close a cycle, the other selectors decide, and each series is checked against it before it is written.

## What it cost

About twenty queries for each rule that reaches expired time. A retention rule such as `{env="dev"}` may apply to any metric, so it keeps out the older windows of every rule that does not exclude it. A young tenant's windows are left out too if their range is longer than the retention, although nothing has expired yet.

## The tests

`TestAReplayRecordsNothingFromExpiredInputs`, `TestAReplayFirstRecordsWhatASelectorWithoutANameReads`, `TestAReplayLeavesOutOnlyTheWindowsThatRestOnExpiredPoints` and `TestAReplayRecordsNoRuleThatReadsItselfOrUnstoredAlerts` in `test/cluster`.

The same test of the tools saw a file that was replayed from another folder record on other windows than its running group. A group now also finds itself in another namespace, by its name and one of its rules: `TestAReplayKeepsToTheWindowsOfItsGroupInAnotherNamespace`.
