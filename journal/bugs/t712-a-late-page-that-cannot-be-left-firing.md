# T712: an outside Alertmanager swallows a late page that cannot be left firing

Area: Rules and the pager

Harm: Lost pages

**This bug is open.** It is the part of [T313](t313-a-later-silence-swallows-a-late-page.md) whose fix was undone for [T800](t800-a-muted-route-blocks-the-next-page.md) and [T801](t801-a-page-left-firing-inhibits-live-alerts.md).

## Known issue

At an outside Alertmanager, a late page that arrives in a later mute can be lost to the muted routes, if another route is not muted or the alert is a source of inhibition. It can also be lost if a mute begins just before its group's next flush, if the leader changes as an inhibition ends, or if Alertmanager's status fails for 15 minutes of a time interval or an inhibition. A tenant's own pager does not have this fault.

To see it, let such an alert come and go during a cut, and begin a long silence or time interval between its end and the cut's.

## The cause

Alertmanager has one alert for all routes, which inhibits for as long as it fires. Leaving it firing costs punctual pages, which is worse.

Sending it again after the mute would page the other routes twice, for something long over. It could serve a source that no route has heard, but that would inhibit punctual alerts for a turn, and needs a new operation in the log. That is not built.

## Two histories

A late page is over, and arrives while the route to b is muted and the route to a is not. Both would have heard of it on time.

1. The alert stays quiet. For b to hear of it, it must be firing when b's mute ends.
2. The alert fires again during that mute. For a to be paged on time, it must have been resolved before then.

When a has had its turn, Tidemark has the same points in both. If it resolves the page then and sends it again after the mute, a is paged for nothing, since a post cannot name a route.

For a silenced source, let another program's warning be due at the flush after the silence in the second history only. The source must fire then in the first, and must not in the second, and Tidemark decides before that warning exists.

They do not cover the guesses of [T920](t920-a-fault-loses-a-page-kept-for-a-silence.md#the-cost) and [T921](t921-a-page-silenced-at-once-comes-again.md#the-cost), which more state or more questions could narrow.

## The test

`TestAnOutsideAlertmanagerLosesNoLatePageThatCannotBeLeftFiring` in `internal/ruler` is marked as expected to fail.

## The second reader's verdict

An outside test of the fixes to teams' controls read the two histories. Agreed for the partly muted page and the silenced source, in that no one answer is right in both, and not for the guesses of T920 and T921. For the partly muted page it proves some harm, not a lost page: resolving and sending again loses none in either history and costs a duplicate, which A37 prefers.
