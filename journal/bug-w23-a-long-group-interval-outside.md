# W23: an outside Alertmanager with a long `group_interval` could miss a late alert

## How it showed

A breach of 20 minutes ended during a hold. It was left firing for 5 min 10 s, and an Alertmanager with `group_interval: 15m` might have no flush in that time. On time it would have paged. This broke promise R11, and was what [N11](bug-n11-a-late-alert-falls-between-flushes.md) left.

## The cause

The ruler did not know an outside Alertmanager's routes, and assumed the default.

## The fix

Just before it resolves a page that has been shown for less time than it really fired, the dispatcher reads the Alertmanager's `/api/v2/status`. The longest `group_wait` or `group_interval` of any route, and 10 s, is then the bound, if that is over the default.
Leaving every alert firing for as long as it really fired would have needed no routes. But after a long hold, everyone's resolutions and next spells would be hours late.

## The tests

`TestALatePageIsShownForAsLongAsItsAlertmanagersRoutesNeed`, in `internal/ruler/notify`, runs a dispatcher against five configurations, and fails if the routes are not read.
`TestALatePageOutlastsALongGroupIntervalOfAnOutsideAlertmanager` was marked as expected to fail. It had no Alertmanager to ask, so it is now given the interval. Neither runs a real Alertmanager. The status of one was read once by hand, and gave the 15 minutes of its route.

## What it cost

One more request, at most once a minute for each tenant, partition and Alertmanager, and only for such a resolution. One slow route makes the late resolutions of all routes later, though never by more than the alert fired.
An Alertmanager that does not show its status to the leading node, as behind a proxy or a cut link, is still taken to have the defaults.

## What failed first

Nothing.

## How it was attacked

A second reader saw the first test fail when the routes are ignored. They broke the fix in two ways: with a renamed group, which is [W33](bug-w33-a-namesake-cuts-a-long-turn-short.md),
and with an Alertmanager that restarts, which is [W35](bug-w35-a-late-page-is-not-repeated.md). They did not run a real Alertmanager either.

## What is left

`TestALatePageOutlastsALongGroupIntervalBehindAProxy` in `internal/ruler/notify` is marked as expected to fail. An Alertmanager that hides its status is shown a breach of 20 minutes for 5 min 10 s, which is too short for a `group_interval` of 15 minutes. Nothing has been built for this.
