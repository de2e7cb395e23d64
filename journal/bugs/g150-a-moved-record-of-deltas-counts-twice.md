# G150: after a restore or an import, a record of deltas counts some twice, or leaves some out

Area: Storage, backups and imports

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** wrong answer (and a false page, for an alert on its `increase`)
- **Takes:** plain use: a tenant with such a recording rule moves to another cluster. No delta is lost
- **Promise:** "`increase` of the result is exact" (docs/querying.md; Q16: exact, or it fails). A retry counts once (S9).
- **Shown:** 2 of 2 runs, in 24 of 24 tenants, and in a probe with an interval of two minutes. Control (the old cluster): 0 of 12.

`sum without (host) (orders)` is recorded every minute. The tenant is restored into another cluster, or exported and imported, and its sender writes to both. The old record's last sample is at second 71, and the new cluster's first at second 107. That has a whole minute's deltas, so 24 s count twice: `increase(job:orders[1h])` is 184 for 162, complete and with no warning. If the first evaluation comes over an interval after the last sample, the deltas between are in neither: 162 for 197. The probe had 356 for 273.

It stays so for good. `replay --record` cannot mend it (G146).

## The cause

The group has other evaluation times in the new cluster. The window before a seam was found only among the cluster's own groups, and a restored or imported record has none. So the first window added up its usual interval.

## The fix

The first window of a group that records deltas reads the time of the last stored sample of its own series, and adds up all since then. That is one more query for each such rule, once.

If the last sample is two intervals old or more, the record has a gap, as the manual says of a restore. One sample with all of a long gap's deltas would look like a burst. `rules replay --record` now fills it exactly (G146). The last sample is found only within the lookback of five minutes.

## The test

`TestAGroupsFirstWindowGoesOnFromAStoredRecordOfDeltas` in `internal/ruler`.
