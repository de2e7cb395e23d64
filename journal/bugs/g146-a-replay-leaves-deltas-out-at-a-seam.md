# G146: filling a gap with `replay --record` leaves up to an interval of deltas out, for good

Area: Storage, backups and imports

Harm: Wrong answers

Cause: Tools and the UI

**This bug is open.**

## Known issue

Filling a gap with `replay --record` leaves up to an interval of deltas out, for good. No test shows it yet.

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** wrong answer
- **Takes:** plain use: a rule that records deltas was away for a while, and its gap is filled as the manual says
- **Promise:** "`increase` of the result is exact" (docs/querying.md; Q16: exact, or it fails). "Run it after the group's first live evaluation, and it leaves no gap" (docs/teams.md; T5).
- **Shown:** 2 of 2 runs, in 8 of 8 tenants, and twice in a probe (once with the group renamed). Control (the group is not deleted): 0 of 4 tenants.

`sum without (host) (orders)` is recorded every 30 s. The group is deleted, and applied again a minute later. After its evaluations have begun, `replay --record` fills the gap and exits with 0. The record has samples at seconds 42, 72, **115**, 145, each with 30 s of deltas. The 13 s after second 72 are in none. `increase(job:orders[1h])` is 324 for 351, complete and with no warning. Another replay adds nothing. With an interval of an hour, up to an hour would be missing.

## The cause

Sure. A group that is made again has other evaluation times. `Replay.present` in `internal/cli/replay/record.go` passes over the window that has the old rule's last sample, and the next window adds up only its own interval (`record_interval` in `source.go`). The live ruler knows such a seam, and adds up "since either group's last evaluation". The replay does not.

## The same mistake elsewhere

- By reading, the gap after a restore.
- Seen once: `rules apply` followed at once by `replay --record`, as the two lines in docs/teams.md stand, lost 43 of 353 deltas. An ended series was also still shown 160 s later, since nobody marked it stale. The text below them does say to wait.
- Seen twice: `present` never matches a recorded series with `__type__` or `__unit__`, since `count_over_time` drops those. Each run "adds" all its samples again.
