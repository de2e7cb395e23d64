# W27: the last page of a renamed group resolved the same alert of its successor

Area: Rules and the pager

Fix: none

Harm: Lost pages

Cause: Delivery of pages

**This is a limit that has no fix.** See [the verdict](#whether-it-has-a-fix).

## Known issue

A resolution whose request to an outside Alertmanager timed out can still arrive, and end a later firing of the same alert for 5 s.

## As it was closed

**[What is left](#what-is-left) is a [limit](../../docs/guarantees.md#3-late-data-never-pages-and-a-real-page-is-never-missed),** and is [undone within five seconds](../mending-a-late-resolution.md).

## How it showed

A host began to breach in a hold, and its alert's group was then renamed. After the hold the old group paged for its windows, and the new one for its own. The old group's page ended at the rename, and its resolution was sent when it had been shown for long enough.
Both had the same labels, so that ended the new group's alert at the destination. The next repeat, within 80 s, fired it again. So there was a false resolution and perhaps a second page.

It also went the other way: a short page of the new group cut short the old group's, which could then page nobody. And without any hold, a resolution that was repeated after a change of leader ended the alert of a rule that had moved.

## The cause

A destination knows an alert by its labels, and the ruler by its group too. A partition ordered the spells of one alert only as they were opened, and knew nothing of another partition's.
A resolution that was put off could always do this. But since [W19's fix](w19-an-edit-reaches-back-into-a-hold.md) a deleted group also opens pages, at the same time as its successor.

## The fix

Before a resolution is sent, the dispatcher asks for the page's *namesakes*: the pages with the same labels in other groups. It asks only if another group has a rule of that name, and one of the two has been edited or deleted.

- If a namesake has been taken and still fires, the resolution is left to it.
- If one is about to be sent, or has ended but must be shown for longer, the resolution waits. So it does if the other partition does not answer.
- The other partition's leader answers after an entry of its log. An old answer could leave the resolution to a page that is already over, and nobody would send it.
- The catalog keeps a superseded revision until its last pages have been resolved, since that is how the successor knows where to ask.

That left a race. A successor's page that was opened just after the question could overtake the resolution on its way, and was then ended by it. So from cluster version 7 the two sends are ordered (`internal/ruler/notify/overtaking.go`):

- A dispatcher notes a resolution before it asks for namesakes, and until the destination has answered. Before a page is first sent, its dispatcher asks the same partitions for such notes, and waits while there is one.
  Each side shows its own intent before it looks, so at least one sees the other. If both do, the resolution steps back.
- For its first 15 s, a new leader answers that every ended page may be being resolved, since its predecessor's request may be on its way.
- A page waits for 15 s at most, also if the other partition does not answer. By then every resolution that did not see it has been given up: a request has 10 s, and a node that relays it 5 s more.
- A node also asks the partitions that have asked it within that time, since its catalog may lack the old group's deletion.
- The catalog keeps the revision until every destination has the resolution and it is no longer repeated, or until one has it and had first taken the page over 10 minutes ago. It then keeps it for 15 s more.

The successor could still fail to know whom to ask, if its leader changed or it was made during that one request, and a catalog lagged or had forgotten the old group. Two more rules close that:

- From cluster version 8, the entry that confirms an answer also says which partition has asked. For its first 15 s, a new leader asks those that did so lately, whatever its catalog says. A leader removes an asker once it has seen it for 15 s.
- Once another destination has the resolution, and had first taken the page over nine minutes ago, a resolution no longer relies on the catalog's revision. It asks every partition of its tenant, so a successor has heard of it wherever that is made.

The old group still evaluates its windows and pages for them, so W19 stays fixed.

## The tests

`TestARenamedGroupsLatePageDoesNotResolveItsSuccessors` is the case that showed the bug, and was marked as expected to fail. `internal/ruler/namesakes_test.go` has four more: the alert is resolved when it does end, the opposite direction,
a successor without a leader, and the repeated resolution. All but the first of those four, which guards against an alert that is left firing, fail when the dispatcher asks for no namesakes.

`TestAResolutionThatIsOnItsWaySparesTheSuccessorsPage`, in `internal/ruler/notify`, showed the race and was marked too. `TestASuccessorsPageDoesNotOvertakeAResolution` plays it with whole schedulers, changes of leader and a catalog that lags,
and its neighbours with a second Alertmanager that comes back late, and with an old partition that has no leader. Taking out the question, the new leader's answer, the 15 s, the askers or the longer revision each fails one of them.
`TestASuccessorsPageDoesNotOvertakeAResolutionThatItsNewLeaderHasNotHeardOf` was marked, and fails without the askers in the log. `TestASuccessorsPageDoesNotOvertakeTheResolutionOfAGroupThatTheCatalogHasForgotten` has a case for each of the last two rules, and its neighbour demands that the resolution still comes. All of that is simulated.

## What it cost

A new method between nodes, at cluster version 4. Until the upgrade is finalized, the bug remains. Such a resolution takes a call and an empty entry for each partition that is asked, and waits while one of those has no leader.
While it waits for a node that is silent, other pages of its tenant from the same partition can be 2 s later. A superseded revision stays in the catalog for up to 5 minutes longer, or while no destination answers.

The ordering adds two fields to that method, at cluster version 7. While a group is edited or deleted, a new page of a rule that has a namesake in another group takes the same call and entry. It is up to 15 s later if the other partition has no leader or a new one,
and the pages that share its request 2 s. A deleted rule's revision stays up to 10 minutes longer after a change of leader, or while one of several destinations is down.

The askers are a new operation in the log and a new field in the snapshot. If a leader changes within about 15 s of being asked, that tenant's new pages there take one more call in its first 15 s, and wait for that long at most.
While one destination stays down with a deleted rule's alert firing there, each try, every 5 s, takes a call and an entry in each of the tenant's partitions. That resolution also waits while any of them has no leader, as the tenant's rules do.
Each partition with such an alert asks by itself, so that is up to 64 entries in 5 s for a tenant with 8 partitions, and 4,096 for one with 64. Only an administrator sets a tenant's partitions and Alertmanagers.

## What failed first

Within one partition, a page was not looked at while an earlier one of its labels was unfinished. So the earlier could not wait for it. Now only a page that has yet to be sent waits for its turn.

Having the successor repeat its page once the resolution has arrived was weighed, and not built. It only shortens the false resolution.
So was having every page ask every partition, which would make each wait for the slowest.

## How it was attacked

A second reader saw five tests fail without the fix. `TestARuleThatKeepsMovingLeavesItsAlertAsItIsAtEveryAlertmanager` then moved a flapping alert's rule again and again, with holds, elections, restarts and outages of two Alertmanagers.
No alert was left firing or left resolved, and every revision was finished. On three real nodes, `TestARuleThatMovesTwiceInAHoldIsNotResolvedWhileItFires` gets one resolution, at the true time, and fails with the program from before the fix.
They broke it with a long `group_interval`, which is [W33](w33-a-namesake-cuts-a-long-turn-short.md). A tenant's own pager as the destination was only read.
The ordering let later pages keep an earlier one waiting for longer than 15 s, which is [W88](w88-later-pages-keep-an-earlier-one-waiting.md).
Once, by hand, a firing alert's group was renamed eight times while three real nodes were upgraded from version 6 one by one, and finalized. Each deletion resolved it once, and each successor paged within about 3 s and was not ended. No request was slow in that run.
Another reader broke the last two rules, with an alert that had long fired and with a clock that was ahead. Those are [W108](w108-a-resolution-outlasts-its-revision.md) and [W109](w109-a-wrong-clock-forgets-the-askers.md).
The askers are bounded by one for each tenant and partition, whatever their dates. That reader agrees with the argument below. A jump of the cluster's time still ended them early, which is [W117](w117-a-jump-of-time-forgets-the-askers.md).

## What is left

A resolution whose request has timed out can still arrive later, as from a proxy's queue, and end the successor's page for up to five seconds. `TestAResolutionThatArrivesLateEndsALaterPageForFiveSecondsAtMost` asserts both.
`TestAResolutionThatHasTimedOutSparesTheSuccessorsPage` has lost its mark. It connects its two dispatchers by the new call too, and has the same times and assertions.

No fix is possible for that. In one history the request was lost, and the successor's page must be sent, or it never comes. In another the request is still on its way, and arrives just after the page, however long that waits.
Tidemark sees no answer in both. Alertmanager takes whatever arrives last, and its API has no way to make a request conditional or to take it back.

Second reading: agreed that the false resolution cannot be prevented. But it lasted for up to 80 s after a change of leader, which was no limit, and [is mended](../mending-a-late-resolution.md#how-it-was-attacked). Until an upgrade is finalized, it still does if the rule has moved to another partition.

## Two histories

A resolution is posted, and no answer comes. Later the alert fires again.

1. The request was lost. The new page must be sent, and cannot wait for a request that will never arrive.
2. The request is in a proxy's queue, and arrives just after the new page, however long that has waited. The page should have waited longer.

Tidemark sees no answer in both. Alertmanager's API has no way to make a post conditional, or to take it back.

## The marked test

`TestAResolutionThatArrivesLateEndsNoLaterPage`, in `internal/ruler`.

## The second reader's verdict

An outside test of the fixes to teams' controls read the two histories. Agreed: a lost post and a queued one look the same, and no finite wait serves both. It covers that a false resolution happens, and not how long it lasts.

## Whether it has a fix

Second reader, 2027-01-10. **The verdict stands.** Reading the alert back shows only that the resolution has not arrived yet, which is so in both histories. Alertmanager merges a post by its own time of arrival, so no field of the new page can outrank it. Other labels for the new page would escape it, but would also escape the team's silences and grouping.
