# X31: a scan that every replica had set aside stopped its rule's group

Area: Tenants, strangers and overload

## How it showed

Since [X29](x29-another-nodes-rule-crashes-again.md), a node that has died in another node's scan refuses it for a pause. If the rule's own node had no replica of the partition, it never died of the scan, and so never set the rule aside. Once all the replicas refused, the rule's answer was incomplete, and its group waited until the rule was taken out.
Only the alerts that can be evaluated early paged meanwhile. We first saw the incomplete answer in a test.

## The cause

The refusal looked like any other failure of a replica.

## The fix

From cluster version 5, a scan has a hash of its group's revision, its expression and its purpose, such as a window or an early pass. A node sets aside only that, and if the blame is [not doubtful](x25-a-bystander-loses-its-windows.md), it answers as it does for a panic. So [X30](x30-a-panic-in-a-scan-stopped-its-group.md)'s fix sets the rule aside once most replicas say so.

## The tests

`TestARuleWhoseScanAllReplicasHaveSetAsideHasMetABug` in `query` was the marked one, and its rule now has a name. `TestOnlyTheRuleThatSurelyCrashedThisNodeIsBlamed` in `query/scan` lets a real process overflow its stack.
By hand, six real nodes were built to overflow their stacks in other nodes' scans of one metric. Five of them died twice each, for the group's shared query and for the rule's own. Then the rule was set aside, and its group had caught up within half a minute.

## What it cost

A new field in a scan's request. Each rule that meets the bug now crashes the replicas for itself, where rules with the same selectors used to share that, and a change of the group tries it again at once. After a crash of doubtful blame the group still waits for 5 minutes, until a second crash settles it. Until the upgrade is finalized, the bug is as it was.

## What failed first

Nothing was built that failed. Counting every refusal as a panic was considered, but a refusal named only a selection. A healthy rule with the same selectors would have lost its windows for good, which was X25.

## How it was attacked

A second reader had a node answer as before, and the test with a real process failed. Reading found no way to blame a healthy rule: a batch that fails gives no answers, and each rule is then asked by itself. No cluster was run. The cost above grows with the number of a group's rules that meet the bug, and was not measured for a large group.
