# T800: a late page that one route mutes blocks the alert's next page on every route

Area: Rules and the pager

An outside test of the fix of [T313](t313-a-later-silence-swallows-a-late-page.md) found it. That fix had caused it, and no release had it.

## How it showed

An outside Alertmanager sends alerts to a chat, which is muted at night, and to on-call. An alert fired from second 34 to 45, in a cut from 30 to 60. The night began at 55. On-call was paged at 60, and heard neither of the end nor of a new, punctual incident from 101 on.

## The cause

A page was left firing while any one route was muted. Alertmanager has one alert for all routes, and the next spells queued behind it.

The rule that was broken: **making up for a late page may never delay or lose a punctual one.**

## The fix

A page is kept only while every route is muted. It is resolved once the first route has had its turn.

Letting it go only when a later spell comes is not enough. On-call would miss the resolution all night, and the new page would have to wait for a flush to pass that on.

## The cost

This undoes a part of the earlier fix. The route that stays muted misses the late page: see [T712](t712-a-late-page-that-cannot-be-left-firing.md).

## The test

`TestALatePageThatOneRouteMutesHoldsUpNoOtherRoute`, in `internal/ruler`. The seeded comparison had missed the bug, since it asks who was paged for what, and not when or how often.
