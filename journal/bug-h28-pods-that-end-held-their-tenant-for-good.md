# H28: pods that checked a node and ended held their tenant for good

## How it showed

A second reader of the second step of [F22](bug-f22-a-direct-writer-hides-a-lost-intake.md) had a pod end every 40 s, in the simulation. Each had been checking a node and writing to it, and the next had a new address. The tenant's watermark stood still from the first on, for the seven minutes that the run lasted, and a host that died meanwhile did not page. `--external-url` was set and answered. No release had this.
By the same sign, a tenant could hold another that shares its address, for an hour after each of that one's writes.

## The cause

Each such pod looks like a load balancer that has lost the node. Its hold was that of a refusal which was not read, and so began at the watermark. A run of those is one trouble, however long it lasts.

## The fix

The hold now says that the hanging points are at most a lateness older than the last check, as that of a refusal which was read does. It inherits from earlier troubles, since a request can hang at one node after another, but only their last 3 minutes. There is no new format.

## The tests

`TestPodsThatCheckANodeAndEndHoldNoDeadHostsPageForGood` is the first case, and fails without the fix. `TestRequestsThatHangOnTheirWayToOneNodeAfterAnotherPageNobody` guards the other side. It passes with the fix and without it, and fails if a lost route holds nothing.

## What it cost

While such pods keep ending, their tenant's alerts about missing data are still a few minutes late. Let only load balancers and supervisors check `/-/ready`.
This is still open. `TestPodsThatCheckANodeAndEndDelayNoAlerts` shows the delay in the simulation, and is marked as expected to fail.
A sender whose every try hangs on the way to another lost node, for over 3 minutes, is no longer awaited by this sign. The same limit applies to any run of failures.

## What failed first

Nothing.

## How it was attacked

A second reader undid the fix, and the first test failed in both its seeds.
A leader corrects the start of a hold for an intake's fast clock only if the hold is unread, and this one no longer is. So the only intake of two or three nodes was started 40 s and 11 minutes ahead. It was not ready, and the watermark stood, so no harm showed. A ready intake with such a clock was not brought about.
