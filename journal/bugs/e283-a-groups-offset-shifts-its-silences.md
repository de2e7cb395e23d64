# E283: a group's offset shifts the silences of all its alerts, which loses pages and makes false ones

Area: Rules and the pager

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** lost page, and false page
- **Takes:** plain use: a group with a `query_offset`, or with one rule that reads ahead, and a silence. Default settings, and the tenant's own pager
- **Promise:** "Silences, time intervals and inhibition go by the time of a rule's data, however late the data came"; "An alert that was muted for the whole time that it fired does not page" (docs/pager.md, Late alerts; P11)
- **Shown:** 3 of 3 runs, 1 of 1 with `--query-offset`, and in seven runs under faults. The control, whose other rule has its own group: 0 of 1

`load > 5` shares its group with a record of `load offset -40s`. There is no fault. Two hosts fire from 28 to 53 s, as `ALERTS` shows.

- One is silenced from 0 to 60 s. It pages at 90 s, with a start of 28 s.
- The other's silence is planned for 58 to 100 s. It never pages, and no notice comes.

By reading, one `smoothed` in a group shifts its silences by five minutes.

## The cause

A spell is placed at its times plus `Lag`, which is lateness plus the group's `Delay`. But `timesOfData` (`internal/notify/pager/plan/edges.go`) and `past.mutedAt` (`ontime.go`) go back only by the lateness. So mutes are read `Delay` too late.

Prometheus with Alertmanager would shift a `query_offset` too, but does not wait for a rule that reads ahead. The manual names only the lateness.

## The fix

Silences, time intervals and inhibition all go back by `pagerstate.Lag`. That now has the true wait of the group. The rule state keeps the whole `query_offset`, of which the lateness is a part, so a first try looked 15 s too far back.

## The test

`TestAnAlertNotifiesWhomAlertmanagerWouldWithPunctualData`, which is [the oracle of mutes](../the-oracle-of-mutes.md), and `TestAGroupsOffsetDoesNotShiftItsSilences`. The run above now passes.
