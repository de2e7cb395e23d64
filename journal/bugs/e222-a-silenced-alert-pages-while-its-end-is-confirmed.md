# E222: an alert that was silenced throughout pages, if its end is waiting for confirmation

Area: Rules and the pager

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** false page
- **Takes:** plain use: silence a failing host, and switch it off. Default settings, and the tenant's own pager
- **Promise:** "An alert that was muted for the whole time that it fired does not page. So if its data is still awaited when the mute ends, the notification waits for that data" (docs/pager.md, Late alerts)
- **Shown:** 3 of 3 runs. The control, whose series ends with a stale marker: 0 of 1

A silence covers 0 to 100 s. The host stops at 35 s, and takes its agent with it. `rate(errors_total[1m]) > 0.5` fires from 28 to 88 s, as `ALERTS` shows.

The receiver is paged at 104 s. At 154 s it gets the resolution, which says that the alert ended at 88 s, inside the silence.

## The cause

Sure from reading. Before it pages after a mute, the pager asks `Scheduler.firesUntil` (`internal/ruler/spells.go`). That answers with the later of the lane's next window and `EarlyStatus.Undecided` (`internal/rules/early_status.go`).

`Undecided` goes only by the series' watermarks. A rule that waits for confirmation has early passes up to the present, and nothing holds the tenant. So it says that the alert is known to fire through the last pass, though `replay.confirm` has put that very alert into `lingering` at an earlier window.

## The same mistake elsewhere

By reading: time intervals and inhibitions ask the same question. The other reasons for `lingering` (`keep_firing_for`, an edit, a doubtful window) are not in the status either.

Have the status carry each alert's first window that is not certain, whatever the reason, and let `Undecided` return no later one.

## The fix

The status of an early pass has each alert's first window that is not certain, whatever the reason, and `Undecided` returns no later one.

## The test

`TestAnAlertThatWasSilencedThroughoutDoesNotPageWhileItsEndIsAwaited`.
