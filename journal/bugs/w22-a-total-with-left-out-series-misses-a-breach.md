# W22: a total over series of which one was left out misses a breach

Area: Rules and the pager

## How it was closed

From cluster version 9 a recording rule [owes its window](../owed-windows.md), and leaves no gap. `TestABreachOfATotalPagesThoughOneOfItsSeriesHadNoRoom` plays both marked histories.
The sections below are from before that.

## How it shows

A tenant is a tenth over `max_series`, so the recorded series of a new host is left out. `sum(each) > 5` is true for 100 s on the stored series alone. It never pages, even once there is room, and nobody is sent anything. A rule that reads `ALERTS` is suspended in the same way while [memory is short](w8-no-new-alert-pages-on-a-full-node.md).

## The cause

The rule's answer could be wrong, so it is suspended, and its group's windows go on. They are never evaluated again. This is what [W9](w9-one-left-out-series-suspends-whole-rules.md) left.

## The fix

The window that had no room for a point still has its value. So an alerting rule that reads the newest points of an earlier rule of its group is no longer suspended.
The points that were left out are written into its expression, as in `sum(label_replace(vector(1), …) or each)`, and its result is what it would have been with room. It still shows an error, and the readers of its `ALERTS` are still suspended.

Two other ways were weighed, and not built. The stored series give no bound for a sum, since a missing value may be negative. To put the recorder's expression in place of its name needs no limit on the series,
but evaluates it twice, and a `topk` that breaks a tie the other way would then count a series too many.

## What is left

The rule is suspended as before if it is in another group, comes before its recorder, has a range or an offset on the short series, or reads them through a second recorder or `ALERTS`.
So it is if [its recorder fails](w61-a-failing-recorder-ends-its-gap.md#how-it-was-attacked), if two rules of the group record that name, if over 100 series of one rule are left out, if one is a histogram, or if they do not fit into a query.

In general the values exist nowhere once their window is over, since the limit forbids storing them. They could only be worked out again afterwards, which [W43](w43-a-breach-ends-while-a-range-covers-a-hole.md) tells of.

For a reader in another group, or before its recorder, this design needs no committed window for each rule. It has not been built:

1. For each window in which it leaves series out, a recorder commits how many points it had, and a sum of the hashes of their labels and values. That is a new field of its gap, kept for the last five minutes or until its readers have passed.
2. A reader that would be suspended finds the recorder's window which its selector would see. It evaluates the recorder's expression for that window itself, and applies the rule's name and labels.
3. If the number and the hash agree, those are the very points that the recorder had. The reader writes the ones that are not stored into its expression, as `withLeftOut` does now. Otherwise it is suspended, as now.

The hash is what the earlier attempts lacked: a deletion of the input, a late point or a tie in `topk` all change it, so none can page falsely. A float sum whose order differs changes it too, which only suspends the reader.
A range needs the same for each window that it covers. A recorder that fails, and results that do not fit into a query, are not helped. The second needs the engine to take extra series beside the stored ones.

By reading, the design has two more faults. After a hold, a recorder catches up without waiting for its readers, so five minutes of hashes may be gone before a reader gets there, and to keep them until then has no bound. Whether a breach pages would depend on timing.
And each rule that it lets go on is one more that breaks promise R12, as [W30](w30-a-rule-with-left-out-series-goes-on.md) tells.

## The tests

All are in `internal/ruler/left_out_test.go`. `TestABreachOfATotalPagesThoughOneOfItsSeriesIsLeftOut` was the marked one. `TestAlertsOnSeriesThatAreLeftOutPageAsIfTheyWereStored` plays eleven expressions with room and without, and demands the same pages at the same times.
Both fail without the fix. `TestAnAlertStaysSuspendedUnlessItsWindowHasAllThatWasLeftOut` guards against false pages in what is left, and a case that was written for it found [W61](w61-a-failing-recorder-ends-its-gap.md).
`TestABreachOfATotalInAnotherGroupPagesThoughOneOfItsSeriesIsLeftOut` is marked as expected to fail.

## What it cost

Such a rule is parsed again in each window, and is queried by itself, with the series brought to one node. More rules now go on though promise R12 says that they stop, which is [W30](w30-a-rule-with-left-out-series-goes-on.md). A missed page is worse.

## What failed first

A window was made to wait for room whenever a series that a rule reads was left out, with early passes meanwhile, as for [a lost block](d15-lost-block-stops-a-group.md). That took four lines, and passed this test and both of W9's.
But it failed the scenario `short-inputs`: the group and its readers stood still, and no rule showed an error. Their other recording rules, and their alerts that cannot be evaluated early, would wait for as long as the tenant stays over its limit.
Promise R12 says that the rest of the group goes on, so it was not kept.

While the series is left out, R12 also says that the total's alerts neither fire nor resolve. So the page can only come afterwards, from evaluating the suspended windows again for that rule and those that feed it. That needs a committed window for each rule, and has not been built.
Never leaving out such a series would do too, but then nothing would bound what a tenant's rules can make.

## How it was attacked

A second reader played further expressions with room and without: a quoted name, a comment, a power, a subquery, `info` and a bare `group_left`. The last three stay suspended, and the others page alike.
Two rules that record one series gave a false page, which is [W70](w70-two-recorders-of-a-left-out-series.md). All of this was simulated.
