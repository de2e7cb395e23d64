# X31: a scan that every replica has set aside stops its rule's group

**This bug is open.**

## How it shows

Since [X29](bug-x29-another-nodes-rule-crashes-again.md), a node that has died in another node's scan refuses that selection for a pause. If the rule's own node has no replica of the partition, it never dies of the scan, and so never sets the rule aside. Once all the replicas refuse, the rule's answer is incomplete, and its group waits until the rule is taken out.
Only the alerts that can be evaluated early page meanwhile. We saw the incomplete answer in a test, and ran no cluster with such a crash.

## The cause

The refusal looks like any other failure of a replica.

## The test

`TestARuleWhoseScanAllReplicasHaveSetAsideHasMetABug` in `query`, marked. It makes the refusals itself.

## What was considered

The fix of [X30](bug-x30-a-panic-in-a-scan-stopped-its-group.md) could count these refusals as panics. That was not built, because a refusal names only a selection. A healthy rule with the same selectors would be set aside too, and lose its windows for good, which was [X25](bug-x25-a-bystander-loses-its-windows.md). Now it only waits.
A fix is possible: the request would have to name its rule, which is a change of protocol.

## How it was attacked

No second reader has attacked it yet.
