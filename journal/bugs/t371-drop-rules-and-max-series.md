# T371: a second dropped burst frees no room, and lifting a drop rule leaves a team at twice `max_series`

Area: Tenants, strangers and overload

## How it showed

An outside test of 1a1dfa2e found it. Shown: 3 of 3 runs on real processes; the control, which deletes the junk instead, passed 3 of 3.

The administrator sets `max_series=1000`. The team has 100 healthy series.

1. A bad deploy fills the tenant with `junk1`. The team drops that, as teams.md says, and has room again.
2. `junk2` fills the room. The team drops that too, and gets 200.
3. 15 s later, 300 healthy new series get 503: "may have 1000 active series and has 1000". Only 100 of the tenant's series are not dropped. By the manual, that sender is stuck until junk has been idle for 20 minutes.
4. The team removes its drop rules while the junk is still being sent. Now 2,000 series take points under a limit of 1,000. Nothing ends that while they are sent.

Step 4 needs only one burst: healthy series that took the freed room count as well. That variant was run once.

## The cause, as the tester gave it

I am sure of it. `droppedRoom` in internal/intake/limits/rejected.go lets off at most `max_series`. Its comment says so, but no page of the manual or the fine print does.

Dropped series are only subtracted from the count. Their shards still have them as active, so they come back without asking for room.

## The same mistake elsewhere, and a fix that would end its whole kind

By reading, `max_series_per_metric` is passed in the same way, since `serveCensus` also leaves dropped series out.

Make dropped series inactive in their shards. Then they need no discount, and are new when they return.

## The fix

**The rule:** a series whose room is given to another must ask for room again.

When a quota owner finds room short, or a count for `max_series_per_metric` meets a dropped series, the tenant's leaders log the IDs of those series in a forget entry. They are then as idle ones are, so no discount is needed, and none is capped. A grant of the last ten seconds is no longer free to ask for again after that.

A leader answers with the count that will be left, without waiting for its log. Otherwise a slow disk would cost a tenant that rejects what is over its limit the series for which it had just made room.

## What it costs

Two fields of `ForgetEntry`, so it waits for cluster version 10. A series that comes back counts against `max_new_series_per_second`. If the entry is lost with its leader, and the rule is lifted before any new series makes the next leader look, that partition's dropped series still come back unasked.

## The tests

`TestLiftingADropRuleLeavesATeamWithinMaxSeries` and, for three bursts, both limits and three nodes, `TestEveryDroppedBurstFreesItsRoomAndMustAskForItAgain` in `test/cluster`.
