# E167: while the bucket is down, some Datadog hosts cannot write their current samples

Area: Tenants, strangers and overload

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** other (writes stop)
- **Takes:** an ordinary fault: an outage of the bucket, and an Agent with `expected_tags_duration`
- **Promise:** "While the bucket is down, writes, queries and rules go on for the last three hours" (docs/storage.md, and D10 of test/promises/PROMISES.md).
- **Shown:** 3 of 3 runs. The control, with the bucket up, passed 1 of 1.

A tenant's hosts have announcements of five hours ago, in a block that only the bucket has. The S3 server is killed. One host's Agent is restarted, and adds its tags to its series. Its new announcement gets 202.

Every flush then gets 503, "the series of a host whose tags may have changed cannot be read just now", at all six tries in 13 s. A host without such tags writes on. No real Agent was run.

With `--block-duration 5s`, by hand, the same befell a brand-new host, and a running host whose tags never changed. For the latter it is enough that all series of its flush have one key of any host's tags, such as `env`.

## The cause

`followAgent` in internal/intake/stamps.go calls `lastAnnounced`, which reads a whole day of `datadog_host_info`, although the announcement that counts is seconds old. `readStored` refuses the write if any of that is uncached. A host that turns out not to add all its tags is not noted, so each of its flushes reads the day again. Sure.

## The same mistake elsewhere

`checkStamps` uses the same read, and E168 is its twin in queries. Read the newest announcements first, and stop at the first one. A live Agent's is about half an hour old at most.

## The fix

The intake asks [one source of tags](../one-source-of-host-tags.md), which reads the last 90 minutes first. If the read fails all the same, the flush is stored, and a later one stamps the host.

## The test

`TestANodeThatHasKeptNothingNeedsTheBucketOnlyForHostsThatHaveNotAnnouncedLately` in `internal/query` has the read.
