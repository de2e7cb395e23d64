# E284: an alert that was inhibited throughout pages, if its start came late

Area: Rules and the pager

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** false page
- **Takes:** an ordinary fault, such as a pause of three seconds, and a flush in the few seconds after the inhibitor ends. The tenant's own pager. A longer `group_interval` makes it rarer
- **Promise:** "An alert that was muted for the whole time that it fired does not page" (docs/pager.md, Late alerts; P8, P11); a pause "may cost time, but never a right answer" (B15)
- **Shown:** 3 of 3 runs, with a `group_interval` of 2 s, and twice by chance in runs under faults, once with a start 16 s late. The control, without the pause: 0 of 1

`Critical` inhibits `Warning`. Both are in one group, and end in one evaluation, at 55 s. The node is paused for 3 s as the warning's start is due.

The pager gets `Critical`'s end at 71.6 s, and `Warning`'s at 74.3 s. In between, at 73.2 s, it pages for `Warning`.

## The cause

Fairly sure, from reading. `shownTimer.planFor` (`internal/notify/plan.go`) leaves a page firing for as long as it really fired, also at the pager. So a start that is 3 s late makes the end 3 s late, though that end is known.

The pager heeds that end only once it is `pagerstate.Punctuality`, 5 s, overdue (`IsLate` in `stayOf`, `internal/notify/pager/plan/late.go`). Until then the alert counts as firing, and its inhibitor is gone.

## The fix

The pager already had the end. An alert that is only left firing is now also judged as of its last moment, so it cannot outlast a mute. Inhibition goes by the spans of the data, with the five seconds of grace that silences had.

## The test

`TestAnAlertNotifiesWhomAlertmanagerWouldWithPunctualData`, which is [the oracle of mutes](../the-oracle-of-mutes.md). The run above now passes.
