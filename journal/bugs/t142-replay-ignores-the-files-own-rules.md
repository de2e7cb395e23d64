# T142: a replay says "No alert would have fired" when an alert reads an edited recording rule or another alert of the file

Area: Storage, backups and imports

Harm: Wrong answers

**This bug is open.**

## Known issue

A replay says "No alert would have fired" when an alert reads an edited recording rule or another alert of the file. It takes plain use.

## How it showed

An outside test of 1a1dfa2e found it. Shown: 3 of 3 runs on real processes; the control without the trigger passed 3 of 3.

Two hosts answered 429 for ten minutes, half an hour ago.

1. The team has recorded `slo:errors` as `sum(errors{code=~"5.."})`. It edits the file to `5..|429`, and replays it to see what `slo:errors > 5` would have done. Expected: a spell of ten minutes. Got: "No alert would have fired."
2. A new file has `HostErrors`, and `count(ALERTS{alertname="HostErrors", alertstate="firing"}) > 1`. The replay lists both hosts' `HostErrors`, and leaves out the second alert.

Both exit with 0 and give no warning. The first is the usual way to try a change of an SLO, since a generator puts the whole query into recording rules. By reading, `--record` cannot mend it, because the old points are there.

## The cause, as the tester gave it

`Replay.Alerts` in internal/ruler/replay/replay.go evaluates each alert on what is stored. The only guard is `Unrecorded` in record.go. That asks whether each window has a point, and not whether it has the value that the file's rule gives. It also ignores `ALERTS` and `ALERTS_FOR_STATE`. I am sure of this.

## The same mistake elsewhere, and a fix that would end its whole kind

By reading, `Unrecorded` also misses stored series that the edited rule no longer gives. And it looks only from `--from` on, while a `for` or a range reads further back.

`fill` already has the file's results. Compare their labels and values with what is stored, over all that the alerts read, and exit with 3 at any difference. Do the same for `ALERTS`, from the spells that the replay has found.

## What has been tried

No fix has been tried yet.

## The tests

`TestAReplayedAlertReadsTheEditedRecorderOfItsFile` and `TestAReplayedAlertReadsTheOtherAlertsOfItsFile` in `test/cluster` show it.
