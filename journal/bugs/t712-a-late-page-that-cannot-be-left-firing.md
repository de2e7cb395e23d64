# T712: an outside Alertmanager swallows a late page that cannot be left firing

Area: Rules and the pager

Harm: Lost pages

Cause: Delivery of pages

**This bug is open,** though a page that only some routes mute is now sent again. It is the part of [T313](t313-a-later-silence-swallows-a-late-page.md) whose fix was undone for [T800](t800-a-muted-route-blocks-the-next-page.md) and [T801](t801-a-page-left-firing-inhibits-live-alerts.md).

## Known issue

At an outside Alertmanager, a late page that arrives in a later mute can be lost to the muted routes, if the alert is a source of inhibition. It can also be lost if a mute begins just before its group's next flush, if an inhibition pauses or the leader changes as it ends, or if Alertmanager's status fails for 15 minutes of a time interval or an inhibition. A route that was muted also misses the page's copy if it is muted again when the last such route is free, or for over five days. A tenant's own pager does not have these faults.

To see it, let such an alert come and go during a cut, and begin a long silence or time interval between its end and the cut's.

## The cause

Alertmanager has one alert for all routes, which inhibits for as long as it fires. Leaving it firing costs punctual pages, which is worse.

Sending a source again after its mute would inhibit punctual alerts for a turn, so that is not done.

## The fix for a page that some routes have heard

The invariant: a late page is resolved only once the log has a copy of it, if a survey has found that a route which would have heard it on time is still muted. A destination is sent that copy only after a survey has found that mute to be over.

The copy has the label `tidemark_resent`. Sending the page itself again would have been simpler, but it would stand in for a new page of the alert, or end one, and would break the rule of [V1000](v1000-a-resolved-page-was-repeated-as-firing.md).
The copy is opened as a report is, so it needs no new format, and a new leader finds it in the log. One copy waits for all the missed spells of an alert, for five days at most.

Sending the copy at once, and leaving it firing, needs less code. But the routes that are not muted would be reminded of it at each `repeat_interval`, all night.

The first version copied only pages that were sent late. Seed 5 of the comparison with a pager then lost a punctual page that a late source had inhibited until a route's working hours were over. A page that was kept is now copied too.
Seed 13 still loses one page: the survey takes it for heard when an inhibition ends. That a later spell of the source inhibited it again is a guess.

It costs the other routes a second page. A copy waits for the last of the routes that missed it, so one that is muted again by then still misses it. A leader of 0.4.0 sends a waiting copy at once.
`resent_page_test.go` in `internal/ruler` has both sides, with new leaders, a failing log and an Alertmanager that is away.

## Two histories

The first pair shows that some harm is certain, and the copy chooses the duplicate. A late page is over, and arrives while the route to b is muted and the route to a is not. Both would have heard of it on time.

1. The alert stays quiet. For b to hear of it, it must be firing when b's mute ends.
2. The alert fires again during that mute. For a to be paged on time, it must have been resolved before then.

When a has had its turn, Tidemark has the same points in both. If it resolves the page then and sends it again after the mute, a is paged for nothing, since a post cannot name a route.

For a silenced source, let another program's warning be due at the flush after the silence in the second history only. The source must fire then in the first, and must not in the second, and Tidemark decides before that warning exists.

They do not cover the guesses of [T920](t920-a-fault-loses-a-page-kept-for-a-silence.md#the-cost) and [T921](t921-a-page-silenced-at-once-comes-again.md#the-cost), which more state or more questions could narrow.

## The test

`TestAnOutsideAlertmanagerLosesNoLatePageThatCannotBeLeftFiring` in `internal/ruler` is marked as expected to fail.

## The second reader's verdict

An outside test of the fixes to teams' controls read the two histories. Agreed for the partly muted page and the silenced source, in that no one answer is right in both, and not for the guesses of T920 and T921. For the partly muted page it proves some harm, not a lost page: resolving and sending again loses none in either history and costs a duplicate, which A37 prefers.

On the copy, by another reader, and by reading only: it is the duplicate that the first pair of histories calls for. The known issue left out two losses that the section on the fix admits, and now has them. Seed 13's lost page has no shown cause, so the list may still be short.
