# E280: a silenced alert with `keep_firing_for` pages when another site is cut off

Area: Rules and the pager

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** false page
- **Takes:** an ordinary fault: one site is cut off during another host's silence. Default settings, and the tenant's own pager
- **Promise:** "An alert that was muted for the whole time that it fired does not page. So if its data is still awaited when the mute ends, the notification waits for that data" (docs/pager.md, Late alerts; P1, P11)
- **Shown:** 3 of 3 runs, and by chance in five runs under faults. The control, without the cut: 0 of 1

A host is silenced from 0 to 95 s. All its samples are punctual. Another site is cut off from 30 to 140 s.

`load > 5` with `keep_firing_for: 10s` fires for that host from 46 to 71 s, as `ALERTS` shows. The receiver is paged at 108 s, and gets the resolution at 234 s. The same rule without `keep_firing_for` pages nobody.

## The cause

Sure from reading. While the tenant is held, `replay.certain` (`internal/rules/replay.go`) commits the alert's start early. It withholds the end, because a kept alert may have outlived its series, and notes that only in `lingering`.

After the silence the pager asks how long the alert is known to fire. `EarlyStatus.Undecided` (`internal/rules/early_status.go`) goes by the series' watermarks alone. The host is complete, so it answers "until the present".

## The same mistake elsewhere

E222 has this cause with another trigger, and names this one from reading. A fix for confirmation alone would leave it. By reading, an alert on recorded series after an edit lingers in the same way.

Put `lingering` into the status, and let `Undecided` return no later window than that.

## The fix

As for E222.

## The test

`TestAnAlertThatWasSilencedThroughoutDoesNotPageWhileItsEndIsAwaited`.
