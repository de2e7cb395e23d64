# U516: a crash paged 90 s late if its pod then died

Area: Rules and the pager

## How it showed

`increase(crashes[2m]) > 0` and `max_over_time(load[1m]) > 5` waited for [confirmation](../confirmation.md#an-outside-test) if the breach was in a pod's last points.

## The cause

Every alert waited that started while all its series were silent, since their last values may be out of date. But no late point can undo these breaches.

## What fixed it

Such a comparison of raw series no longer waits. The test is `TestABreachThatNoLatePointCanUndoPagesThoughItsHostHasDied`.
