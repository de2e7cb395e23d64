# T104: The tags in a Datadog Agent's configuration get 202 and are discarded, so selectors on them match nothing

Area: Queries, the UI and the commands

## How it showed

An outside test of 1a1dfa2e found it. Shown: 3 of 3 runs on a real node, with requests made by hand and no real Agent; the control without the trigger passed 3 of 3.

An Agent does not put the `tags:` of datadog.yaml, or `DD_TAGS`, on its series. It sends them as `host-tags` to `/intake/`, and expects the server to attach them by the host's name. That is the usual way to give a host its region or team.

The script sends `region:eu` for the host `a` in that way, and then `cpu.load` of 9. Both get 202 without a warning.

`cpu.load{region="eu"} > 4` is empty and complete, so such an alert could never fire. The control puts the tag on the series.

The manual does say that "host metadata" is not stored. It does not say that this includes the team's tags, and its own example has such a tag. So this lies between a bug and a gap in the manual.

## The cause

`/datadog/intake/` was answered unread. **The rule:** where we stand in for Datadog, a selector picks what it would there.

## The fix

A host's tags are kept in its tenant's record in the catalog before the 202, and the decoder adds them to that host's gauges, counts and sketches. Drop rules see them. A series' own tag wins, and a tag that would make it invalid is left out.

A restore brings the tags of the hosts that the cluster does not know. For a tenant that was there already they count as a change, so that its running series end.

Older tenants must ask for this, because it renames running series, as [T825](t825-finalizing-paged-for-renamed-series.md) showed. We did not use the store of metrics' metadata, since an intake would have to ask a partition before it could name a series.

## What it costs

It needs cluster version 10, for the setting and the catalog's `learned`. The tags take up to 2 MiB of a tenant's room there. An announcement with new tags gets 503 while the catalog is down.
The first version of this fix had four faults: [T1184](t1184-a-change-of-host-tags-doubled-sums.md), [T1185](t1185-a-count-retried-across-an-announcement.md), [T1188](t1188-joined-host-tags-rejected-points.md) and [T1189](t1189-another-announcement-wiped-host-tags.md). Their pages have what mending them costs.

## The tests

`TestTheHostTagsOfADatadogAgentBecomeLabels` in `test/cluster`, and `TestAHostsTagsCostItsSeriesNothing` in `intake/decode`. `TestARestoredTenantKnowsItsHostsTags` has the restore.
`TestACountOfAFastClockThatIsRetriedAcrossAnAnnouncementCountsOnce` shows the rest.

## What ended it

[Host tags are a join](../host-tags-are-a-join.md) since 0.5.0, and the sections above describe 0.4.0. Older tenants get the tags without a renaming, an announcement covers the points before it, and a retry is stored as its first attempt was. Hosts whose series are still stored with their tags are [U400](u400-tags-that-are-stored-in-series.md).
