# W108: the catalog forgot a deleted group while its resolution was on its way

Area: Rules and the pager

The fixes of [W27](w27-a-renamed-group-resolves-its-successor.md) had left this. It broke promise R10.

## How it showed

In an attack on them, in simulation. A group's alert had fired for over ten minutes when the group was deleted. One Alertmanager took the resolution at once, and the other's was slow to arrive.
A successor that was made just then paged, and the slow resolution ended its page. So it went if both Alertmanagers had been down for ten minutes, or if the group had been deleted in a long hold.

## The cause

A resolution asks every partition for namesakes from a minute before the catalog may forget its revision. But that minute was not always there. The page's age counts from when it was first taken, so an old page
frees its revision at the very moment at which one destination takes its resolution, or its group finishes its windows.

## The fix

The leader keeps the revision for 15 s after it has first seen that a page frees it. By then every resolution that relied on the revision has arrived or been given up. A new leader begins that time afresh.

## The tests

All three cases of `TestASuccessorsPageDoesNotOvertakeAResolutionThatOutlastsItsRevision`, in `internal/ruler`, fail without the fix.

## What it cost

While a destination lacks a resolution, a superseded revision stays in the catalog for 15 s longer.

## What failed first

We had a resolution ask every partition as soon as its revision might be freed, also in a hold. That passed the test. By reading, the alerts of a rule that is deleted while a partition has no leader
would then have gone on firing until it had one, so we did not keep it.

## How it was attacked

A second reader found nothing by reading. The timer holds back no page or resolution, and remembers only what it saw in its last round.
