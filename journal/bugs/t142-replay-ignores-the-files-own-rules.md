# T142: a replay says "No alert would have fired" when an alert reads an edited recording rule or another alert of the file

Area: Storage, backups and imports

## How it showed

An outside test of 1a1dfa2e found it. Shown: 3 of 3 runs on real processes; the control without the trigger passed 3 of 3.

Two hosts answered 429 for ten minutes, half an hour ago.

1. The team has recorded `slo:errors` as `sum(errors{code=~"5.."})`. It edits the file to `5..|429`, and replays it to see what `slo:errors > 5` would have done. Expected: a spell of ten minutes. Got: "No alert would have fired."
2. A new file has `HostErrors`, and `count(ALERTS{alertname="HostErrors", alertstate="firing"}) > 1`. The replay lists both hosts' `HostErrors`, and leaves out the second alert.

Both exit with 0 and give no warning. The first is the usual way to try a change of an SLO, since a generator puts the whole query into recording rules. By reading, `--record` cannot mend it, because the old points are there.

## The cause

Each alert is replayed on what is stored. The only guard asked whether each window of a recording rule had a point, and not whether that was the point which the file's rule gives. It ignored `ALERTS`.

## The fix

`Replay.Doubt` follows what the alerts and their templates read through the file. It compares each recording rule's labels and values with the stored points, as far back as the alerts read, and each alerting rule's states with the stored `ALERTS`. At a difference the command says what to do, and exits with 3.

A recording rule is evaluated at the times of its stored points. At the replay's own windows every moving value would differ, if Prometheus or an earlier group had recorded it. A stored series that the rule does not give counts only if no other rule has that name.

Giving the true answer would need the queries to read series that are not stored, which the engine cannot do.

## What it cost

Three more queries for each part of each recording rule that an alert reads. Points that arrived after a window was recorded also count as a difference.

## The tests

`TestAReplayedAlertReadsTheEditedRecorderOfItsFile`, `TestAReplayedAlertReadsTheOtherAlertsOfItsFile` and `TestAReplayTakesWhatPrometheusRecordedForItsOwn` in `test/cluster`.
