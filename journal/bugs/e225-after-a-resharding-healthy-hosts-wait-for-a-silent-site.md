# E225: after a resharding, a healthy site's pages wait for as long as another site is silent

Area: Late data

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** lost page (withheld for up to `patience_seconds`, two hours)
- **Takes:** an ordinary fault (a site is cut off) after a resharding, which the cluster also does by itself. Default settings
- **Promise:** "`load > 5`: Only the alerts on the awaited series wait." (docs/on-call.md)
- **Shown:** 3 of 3 runs, for 8 to 10 hosts of 12. The control, without the resharding: 0 of 1, with pages after 16 s

A tenant goes from one partition to four. 100 s later the site `eu` is cut off. The hosts of `us`, whose samples are all on time, then breach `node_load1 > 5`.

Those whose series have moved do not page. One run waited 550 s. Only `TidemarkSourceSilent` comes, and it blames `eu`.

That happens if the rule's range reaches back to before the resharding. With a cut six minutes later, `node_load1 > 5` paged on time. But `avg_over_time(node_load1[1h]) > 1.3` had not paged for 4 hosts of 5 after five minutes (one run).

## The cause

Fairly sure. `checkHalves` (`internal/query/scan/lagging.go`) judges each partition's part of a series alone, so the old part looks silent.
Once the resharding has settled, intakes sign it off by a write without points, which leaves its `Via` at 0. `Trouble.mayConcern` (`internal/watermark/series.go`) takes that for any source, so it is awaited with `eu`. A build with a log line showed that.

## The same mistake elsewhere

If the cut begins before the resharding has settled, the first pages come after 106 s, not 16 (6 runs). E226 is the same split in confirmation.

Have a partition's part end at the tenant's fence: it can lack nothing from then on.

## The fix

A node passes over the part that a series has left, once the watermark has passed the time at which its next sample was due. Ending it at the fence itself would have hidden a series that was cut off before its first sample in the new partition.

## The test

`TestThePartThatASeriesHasLeftIsAwaitedOnlyUntilItsNextPointWasDue`.
