# X30: a rule whose scan panicked stopped its whole group

Area: Tenants, strangers and overload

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
By reading, an alert also lost a window if two replicas panicked while the third was only behind.

## The rest of the fix

The error now says whether some replica has yet to try the query. The alert then [owes its window](../owed-windows.md), as a recording rule does, and its group goes on. It catches up if that replica answers, and fails as before if that panics too. An edit or a skip also ends the wait. Making the whole group wait for the third replica would have brought the first bug back.

Rules that read its `ALERTS` wait with it. `TestAnAlertWaitsAloneForTheReplicaThatHasNotPanicked` in `ruler` has the four ends.
