# G146: filling a gap with `replay --record` leaves up to an interval of deltas out, for good

Area: Storage, backups and imports

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** wrong answer
- **Takes:** plain use: a rule that records deltas was away for a while, and its gap is filled as the manual says
- **Promise:** "`increase` of the result is exact" (docs/querying.md; Q16: exact, or it fails). "Run it after the group's first live evaluation, and it leaves no gap" (docs/teams.md; T5).
- **Shown:** 2 of 2 runs, in 8 of 8 tenants, and twice in a probe (once with the group renamed). Control (the group is not deleted): 0 of 4 tenants.

`sum without (host) (orders)` is recorded every 30 s. The group is deleted, and applied again a minute later. After its evaluations have begun, `replay --record` fills the gap and exits with 0. The record has samples at seconds 42, 72, **115**, 145, each with 30 s of deltas. The 13 s after second 72 are in none. `increase(job:orders[1h])` is 324 for 351, complete and with no warning. Another replay adds nothing. With an interval of an hour, up to an hour would be missing.

## The cause

A group that is made again has other evaluation times. The replay passed over the window that has the old rule's last sample, and the next added up only its own interval. At the other end of a gap the same mistake counted deltas twice.

The replay also never recognized a recorded series with `__type__` or `__unit__`, since `count_over_time` drops those.

## The fix

For a rule that records deltas, the replay reads the times of the stored samples (`internal/cli/replay/seams.go`). A window that follows one which is out of step adds up all since that. A window that precedes one stops an interval before it, so that end is exact only if the stored sample had the same interval. It costs such rules one more query for each part, and one for each seam.

A replay that is run before the group's first live evaluation still leaves a gap, as the manual says.

## The test

`TestAReplayCountsEachDeltaOnceBesideAGap` in `test/cluster`.
