# E205: a true breach of an error ratio during a takeover never pages, though no sample is missing

Area: Joining, replacing and recovering

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** lost page
- **Takes:** plain use (a planned promotion), or an outage whose senders keep their samples
- **Promise:** "Rules go on from the last evaluation that was copied", and only "no alert starts or ends *for lack of samples*" (docs/regions.md). "Alerts may be delayed" (the brief). The linked docs/backup.md says that such an alert "starts only after the wait", but not that a breach is dropped.

A service fails for 15 s just after a planned promotion. Every sample arrives, and a query shows the breach. `up == 0` pages. These never do, not even late, and no notice comes:

- `sum(rate(errors[5s])) / sum(rate(requests[5s])) > 0.5`
- the same for each host
- `sum(up) < 1`

With `--outage`, the failure falls while the old cluster is dead, and the sender brings its backlog. The two sums are lost again. If the old cluster is restarted instead, all page. So the blind time is the whole outage plus a retry horizon.

## The cause

As the code was at f5a61808:

`holeJudge.judge` (rules/holes.go) deletes each new breach in windows up to `Restored.To`, if its rule *could* be started by lacking samples. It never asks whether any are lacking, although those windows have waited for the senders.

## The fix

A breach in a takeover is left out only if the alert's own series have a gap that can start it. See [What a takeover keeps](../what-a-takeover-keeps.md).

## The tests

`TestATakeoverThatLacksNoSampleChangesNoPage`.
