# X20: a deleted tenant's young alerts still fired for six hours if Alertmanager's clock was behind

Area: Tenants, strangers and overload

## How it showed

A second reader posted to a real Alertmanager what the fix of [N17](n17-a-deleted-tenants-alerts-go-on-firing.md) sends. An alert of 2 s stayed for six hours if the sender's clock was 5 s ahead, and an old one if it was 70 s ahead.

## The cause

Alertmanager merges an alert with the stored one if it ends after that one's start, even by a millisecond. If its clock has not reached that end, it keeps the later one.

## The fix

Such an alert ends at its start. It then replaces the stored one, and is over once Alertmanager's clock gets there. That needs no allowance for clocks.
If Alertmanager has the same labels with an earlier start, from another rule, the two are still merged, and its clock must have reached the later start.

## The tests

`TestADeletedTenantsAlertsEndHoweverFarAClockIsBehind` in `ruler/notify` failed without the fix. Both cases were posted again with the new end, and the real Alertmanager resolved both. N17's case, with a real node, still resolves.

## What it cost

The resolution does not show how long a deleted tenant's alert had lasted.

## What failed first

Nothing.

## How it was attacked

A second reader saw the test fail without the fix, and found nothing more by reading. They did not use a real Alertmanager.
