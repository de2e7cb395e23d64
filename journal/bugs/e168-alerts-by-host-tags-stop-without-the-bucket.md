# E168: while the bucket is down, alerts that name a Datadog host tag stop

Area: Tenants, strangers and overload

Harm: Lost pages

Cause: Samples on their way in

**This bug is open in part.**

## Known issue

While the bucket is down, an alert that names a Datadog host tag still waits if its node has restarted or the tenant has had a late write, and the alert selects a host that is new or has not announced for 90 minutes.

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** lost page (it waits for the bucket)
- **Takes:** an ordinary fault: an outage of the bucket that begins just after a block has left the disk
- **Promise:** "While the bucket is down, writes go on, and so do queries and rules over the last three hours" (D10 of test/promises/PROMISES.md; docs/storage.md).
- **Shown:** 3 of 3 runs, and 1 of 1 with `--wait`. The control, with the bucket up, passed 1 of 1.

Two alerts run: `cpu > 4`, and `cpu{team=~".*"} > 4`, which is the form that the manual advises for routing. A block with announcements becomes three hours old and leaves the disk, as one does each hour in each partition. Ten seconds later the S3 server is killed, and the load rises.

The first alert fires. The second has not a minute later, and `sum by (team) (cpu)` for the present is marked incomplete. The host's last announcement is two minutes old.

A node reads the day's announcements anew every ten minutes, and after any change of settings. The script changes `max_query_seconds` to save time. `--wait` lets the ten minutes pass instead.

## The cause

`readHosts` in internal/query/announcements.go reads a whole day back, and marks the query if any block of it is uncached. The block that has just left the disk has never been read through the cache. The node's kept history has that block's announcements, but is not used as a fallback. Sure.

## The same mistake elsewhere

E167 is the same read in the write path. A restart during the outage should do it too. Keep the older history while the bucket is down, and need older blocks only for hosts without a later announcement.

## What has been fixed

A node [adds to the announcements that it has kept](../one-source-of-host-tags.md), whatever settings change, and reads the day again only if old points have. If that read fails, it goes on where each selected host has announced lately. `TestAQueryByAHostsTagGoesOnWhileTheBucketIsDown` and `TestANodeThatHasKeptNothingNeedsTheBucketOnlyForHostsThatHaveNotAnnouncedLately` in `internal/query` show both.

## What is left

Only the bucket knows whether such a host announced other tags some hours ago, so the answer is rightly marked. Keeping a day of announcements on the replicas' disks would end that. `TestAQueryByANewHostsTagGoesOnWhileTheBucketIsDown` is marked as expected to fail.
