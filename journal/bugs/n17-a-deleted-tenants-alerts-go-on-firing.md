# N17: a deleted tenant's alerts fired for six hours if Alertmanager's clock was a little behind

Area: Rules and the pager

## How it showed

With 0.3 s between the clocks, a deleted tenant's alert stayed at a real Alertmanager.

## The cause

The resolution is sent once, and ended at the present. Alertmanager took that for a firing alert, and kept the later end that it had.

## The fix

Such an alert ends a minute ago, or just after its start if that is later.

## The tests

`TestADeletedTenantsAlertsEndEvenByAClockThatIsBehind`, in `internal/ruler/notify`, failed on the code from before the fix. The case with a real node and Alertmanager was run again, and the alert resolved.

## What it cost

The end that is shown is up to a minute early.

## What failed first

Nothing.

## How it was attacked

A second reader tried young alerts and clocks that are further apart at a real Alertmanager, and both stayed firing. That is [X20](x20-a-resolution-from-a-clock-far-ahead.md), whose fix has replaced this one: the alert now ends at its start.
