# H28: pods that checked a node and ended held their tenant for good

Area: Late data

**This bug is fixed.** From cluster version 9 on, partitions [wait by sources](../waiting-by-sources.md). Health checks are no evidence any more. The rest of this page is about version 8 and before.

**Part of it stayed open.** The hold now ends, but the tenant is still late.

## How it showed

A second reader of the second step of [F22](f22-a-direct-writer-hides-a-lost-intake.md) had a pod end every 40 s, in the simulation. Each had been checking a node and writing to it, and the next had a new address. The tenant's watermark stood still from the first on, for the seven minutes that the run lasted, and a host that died meanwhile did not page. `--external-url` was set and answered. No release had this.
By the same sign, a tenant could hold another that shares its address, for an hour after each of that one's writes.

## The cause

Each such pod looks like a load balancer that has lost the node. Its hold was that of a refusal which was not read, and so began at the watermark. A run of those is one trouble, however long it lasts.

## The fix

The hold now says that the hanging points are at most a lateness older than the last check, as that of a refusal which was read does. It inherits from earlier troubles, since a request can hang at one node after another, but only their last 3 minutes. There is no new format.

## The tests

`TestPodsThatCheckANodeAndEndHoldNoDeadHostsPageForGood` is the first case, and fails without the fix. `TestRequestsThatHangOnTheirWayToOneNodeAfterAnotherPageNobody` guards the other side. It passes with the fix and without it, and fails if a lost route holds nothing.

## What it cost

While such pods keep ending, their tenant's alerts about missing data are still a few minutes late. Let only load balancers and supervisors check `/-/ready`.
This is still open, and [no fix is possible](#why-no-fix-is-possible-for-the-delay). `TestPodsThatCheckANodeAndEndDelayNoAlerts` shows the delay in the simulation, and is marked as expected to fail.
A sender whose every try hangs on the way to another lost node, for over 3 minutes, is no longer awaited by this sign. The same limit applies to any run of failures.

## Why no fix is possible for the delay

Take two histories in which an address checks a node and writes to it for one tenant, ends, and is followed by another. In one, each is an agent's pod. In the other, each is the pod of a proxy, and a new host behind it meets the end of one at every try.
The nodes get the same checks and writes in both, and the same connections are closed in the same way. Nothing of the new host has been seen. Its points are on their way in the second history alone, so the tenant's aggregates and absences must wait there, and must not in the first.

That the next pod has come, or that `--external-url` answers, tells them apart no better, since a sender that has failed waits for up to a horizon before it tries again. Nor can each end be given only its own horizon, since that try may meet the next end.
Alerts whose own series have arrived do not wait in either history. A page may be late but never false, so the hold stays.

`TestAHostBehindProxiesThatKeepEndingIsAwaited` plays the second history with the marked test's pods, and a host that gets nothing through for 160 s. It passes in 20 seeds.

## What failed first

Nothing, for the fix. For the delay we tried two changes, against the marked test and that one:

| Change | The pods' tenant | The host behind the proxies |
|---|---|---|
| None | 115 s late | Awaited |
| A lost route's hold inherits nothing from earlier ones | 75 s late | Given up in 13 of 13 seeds |
| A lost route holds nothing | On time | Given up in 13 of 13 seeds |

## How it was attacked

A second reader undid the fix, and the first test failed in both its seeds.
A leader corrects the start of a hold for an intake's fast clock only if the hold is unread, and this one no longer is. So the only intake of two or three nodes was started 40 s and 11 minutes ahead. It was not ready, and the watermark stood, so no harm showed. A ready intake with such a clock was not brought about.

Another reader checked the proof by reading, and it held. How the connections end does not tell the two apart either, since a proxy's pod closes them as an agent's does.
