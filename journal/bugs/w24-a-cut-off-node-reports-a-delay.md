# W24: a node that is cut off reports a delay that there is not

Area: Rules and the pager

## How it shows

One node reaches the Alertmanager, but no other node, for five minutes. The others evaluate on time. It raises `TidemarkAlertsDelayed`, which is critical, and says that it may be the one that is cut off. Since [N14's fix](n14-nobody-reports-a-lost-partitions-groups.md) it does so for every tenant with rules, and not only for those of its own replicas.

## The cause

The node sees exactly what it would see if all the others were down, and then it must page.

## The fix

A real Alertmanager can be read, so it serves as a witness. While a member has not answered for two minutes, the leader of partition 0 checks every group each 30 s, and keeps what it finds in a silence that matches nothing.
A node that finds a delay which no majority confirms reads that first, and does not post the alert to an Alertmanager that vouches for the tenant.

That cannot hide a real delay. A testimony counts for three minutes, and vouches only for tenants that have waited for two at most. It names the version of the rules that was checked, so it does not cover a newer group.
Its age goes by the Alertmanager's clock. If anything fails, the alert is sent as before.

## The tests

In `internal/ruler/witness_test.go`, `TestANodeThatIsCutOffLearnsFromTheAlertmanagerThatTheOthersAreOnTime` fails without the fix, and also demands the page once the others stop.
`TestATestimonyEndsBeforeItsTenantHasWaitedTooLong` demands that it is on time. `TestARealAlertmanagerCarriesATestimonyFromOneNodeToAnother` is in `test/e2e`.
`TestANodeThatIsCutOffRaisesNoAlertForGroupsThatAreOnTime` has a receiver that only takes alerts, and is still marked as expected to fail.

## What it cost

Tidemark now writes to the silences of an Alertmanager that it does not own: one silence, for as long as a member is away, also one that is simply dead. Meanwhile one node asks after all groups twice a minute.
That node always asks each member twice a minute whether it is there.

## What is left

The alert still comes if the others cannot write to the Alertmanager, partition 0 has no leader, over 1,000 tenants are late, or the node has been removed from the cluster.
An Alertmanager that keeps each `X-Scope-OrgID`'s silences apart shows the testimony for one tenant only. A tenant's own pager is no witness, since a node that is cut off routes from its own memory.

A node was made to keep quiet unless a majority of some late group's partition had answered it. That passes this test, and fails that of N14, whose page promise G13 demands.

With a receiver that only takes alerts, no fix is possible. Take two histories. In one, the other machines lose their power. In the other, this node's link to them drops every packet. The node gets the same from its peers in both, which is nothing,
and the same 200 from the receiver. G13 demands the page in the first, and nobody else is left to send it. So it is sent in the second too. The others could resolve it there, but only after it has arrived, and each repeat would raise it again.
A refused connection does show that a process is down. But paging only on that would keep quiet about machines that are lost.

A second reader checked the two histories, and found no way to tell them apart.

## How it was attacked

A second reader found that a receiver which is no Alertmanager could be posted a testimony ([W71](w71-a-testimony-for-a-receiver-of-alerts.md)), and that one which hangs delayed pages ([W72](w72-a-silent-witness-delays-pages.md)).
A real delay was begun at six phases of the testimonies, and its witnesses were stopped just before they would report it. The page came after 302 s at the latest. By the code it can be 20 s late, since a node that has been refuted asks again only when it would repeat the alert.

## How it was closed

The two histories cannot be told apart, so the promise was changed. In both, something is broken that only the operator can mend. So a node that has no majority, of a late group's partition or of the
members, sends the cluster's Alertmanagers one alert that is true in both, and sends no tenant anything. G13 says so now. The testimonies went, with the fixes of W71 and W72 that only they needed.

It costs a tenant the notice while most of the cluster is down. A cluster without `--alertmanager` then pages nobody, and shows the delay only in `tidemark_alerts_delayed`.
Falling back to the tenants there would have left this bug in every such cluster. [The tests changed](../changed-tests/a-node-without-a-majority.md) with the promise.
