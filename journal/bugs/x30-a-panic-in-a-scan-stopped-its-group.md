# X30: a rule whose scan panicked stopped its whole group

Area: Tenants, strangers and overload

Harm: Lost pages

**This bug is open again.** A review of the documents found that what is left of it had been written down as a limit.

## Known issue

A rule loses a window if two replicas panic on its query while the third is behind. No test shows it yet.

## How it showed

A second reader of [X29](x29-another-nodes-rule-crashes-again.md) built three real nodes with a panic in the scan of one metric. One rule read that metric. The same group had a healthy recording rule, and an alert on its total. That alert had not paged after 55 s, and no rule was said to be set aside.
An alert that can be evaluated early did page.

## The cause

A scan recovers from its own panic, and returns an error. The rule's node took that for a fault of the replica, asked the others, and gave the partitions up as unreadable. A group waits for those. So [X19](x19-a-crash-repeats-itself.md)'s promise, that a rule which panics is set aside and its group goes on, did not hold where the points are read.

## The fix

If no replica serves a partition, and most have answered with a panic, a rule's query fails as one that has met a bug (`query/panics.go`). The ruler sets that rule aside for the window. The panic is known by the text that scans have always sent, so there is no new format. A dashboard still gets an answer that is marked as incomplete.

## The tests

`TestARuleWhoseScanPanicsOnMostReplicasHasMetABug` in `query` fails without the fix. The three nodes were run again: the healthy alert fired from its first window, and `TidemarkRuleSetAside` came.

## What it cost

With one replica, a scan that panics only once costs its rule that window, as any other panic in a rule does. It used to be tried again.

## What failed first

Nothing.

## How it was attacked

A second reader saw its test fail without the fix, and followed each way by which a scan's panic reaches the rule's node. One outside the scan's turns was not recognized, which is [X32](x32-a-panic-before-the-reading.md).
By reading, a rule also loses a window if two replicas panic while the third is only behind. That follows from blaming the query for what most replicas do, and was left.
