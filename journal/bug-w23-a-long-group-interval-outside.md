# W23: an outside Alertmanager with a long `group_interval` can miss a late alert

**This bug is open.**

## How it shows

A breach of 20 minutes ends during a hold. It is left firing for 5 min 10 s, and an Alertmanager with `group_interval: 15m` may have no flush in that time. On time it would have paged. This breaks promise R11, and is what [N11](bug-n11-a-late-alert-falls-between-flushes.md) left.

## The cause

The ruler does not know an outside Alertmanager's routes, and assumes the default.

## The test

`TestALatePageOutlastsALongGroupIntervalOfAnOutsideAlertmanager`, in `internal/ruler/notify`. It checks for how long the alert is left firing, and runs no Alertmanager.

## What was tried

No fix has been built. Leaving an alert firing for as long as it really fired would do for any routes. But after a long hold, everyone's resolutions and next spells would then be hours late. The plan is to read the longest `group_wait` and `group_interval` from the Alertmanager's `/api/v2/status`, and to use that as the bound.
