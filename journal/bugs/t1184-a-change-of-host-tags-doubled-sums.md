# T1184: a change of a Datadog host's tags doubled its sums

Area: Queries, the UI and the commands

An outside test of the fixes to the intake found it. No release before 0.4.0 had it.

## How it showed

`queue` was always 50. After a deploy changed `version:1` to `version:2` in `DD_TAGS`, `sum(queue) > 80` paged. A tenant with 70 series and a `max_series` of 100 got 503 from the change on.

## The cause

The fix of [T104](t104-datadog-host-tags-are-discarded.md) renamed the host's series, and the former ones counted for five more minutes. **The rule:** whatever renames a series ends the former one, at the time of its successor's point.

## The fix

The catalog keeps a host's former tags. For ten minutes after a change, by the points' own times, each point also writes a stale marker to the series that those tags gave it. If a limit keeps out a new series, its former one goes on, and the others end.

It costs a second decoding and a second write for such requests. It also covers a tenant that has just set `datadog_host_tags`, whose series are renamed only at each host's next announcement.

Letting renamed series in beyond the limits held pages ([T1424](t1424-renamed-series-took-the-room-of-rules.md)), and is undone.

## What is left

A marker creates no series, so one that comes before its series' first point is lost. Letting it create one would double every new host's series. Ending the former series at the time of the change would leave a gap of up to 15 s, in which absences page.
An ended series counts against `max_series` until it is idle, as after any change of a sender's labels.

We kept the tags all the same, since without them every alert that selects on one never fires.

## The tests

`TestAChangeOfAHostsTagsNeitherDoublesNorInterruptsASum` and `TestAChangeOfTagsThatMeetsMaxSeriesDoublesNoSum` in `test/cluster`. `TestAFirstFlushThatComesAfterTheSecondDoublesNoSum` and `TestAChangeOfTagsNeedsNoRoomForTheSeriesThatItRenames` show the rest.

## What ended it

[Host tags are a join](../host-tags-are-a-join.md) since 0.5.0, and the sections above describe 0.4.0. A change of tags renames nothing, so it needs no marker and no room. Hosts whose series are still stored with their tags are [U400](u400-tags-that-are-stored-in-series.md).
