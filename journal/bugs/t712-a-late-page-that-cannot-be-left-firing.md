# T712: an outside Alertmanager swallows a late page that cannot be left firing

Area: Rules and the pager

Harm: Lost pages

**This bug is open.** It is the part of [T313](t313-a-later-silence-swallows-a-late-page.md) whose fix was undone for [T800](t800-a-muted-route-blocks-the-next-page.md) and [T801](t801-a-page-left-firing-inhibits-live-alerts.md).

## Known issue

At an outside Alertmanager, a late page that arrives in a later mute can be lost to the muted routes, if another route is not muted or the alert is a source of inhibition. A tenant's own pager does not have this fault.

To see it, let such an alert come and go during a cut, and begin a long silence or time interval between its end and the cut's.

## The cause

Alertmanager has one alert for all routes, which inhibits for as long as it fires. Leaving it firing costs punctual pages, which is worse.

Sending it again after the mute would page the other routes twice, for something long over. It could serve a source that no route has heard, but that would inhibit punctual alerts for a turn, and needs a new operation in the log. That is not built.

## The test

`TestAnOutsideAlertmanagerLosesNoLatePageThatCannotBeLeftFiring` in `internal/ruler` is marked as expected to fail.
