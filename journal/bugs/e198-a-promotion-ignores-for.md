# E198: after a promotion, alerts ignore `for`, and short spikes page

Area: Joining, replacing and recovering

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** false page
- **Takes:** plain use: a planned promotion, with no fault and no sample missing
- **Promise:** "Rules go on from the last evaluation that was copied, with their alerts" (docs/regions.md, F4). An alert with `for` fires only after a breach of that length.

Twelve hosts have short spikes of `cpu > 90`. None lasts as long as the alert's `for`, so nothing pages. The standby is promoted, and the sender moves at once.

Each host whose alert was *pending* at that moment pages when a later spike falls after its `for`, although its samples between them are all there and low. In the quick setting 6 of 12 hosts paged `for: 15s` with spikes of 6 s. With the default lateness and retry horizon, 2 of 12 paged `for: 60s` with spikes of 20 s.

By the code, the longer the outage before a takeover, the longer the `for` that is passed over.

## The cause

As the code was at f5a61808:

`holeJudge.judge` (rules/holes.go) keeps every inherited alert through all windows of `Restored`: `isKept := j.isInherited(a) && ...`. It does not ask whether the alert ended for lack of samples, or on samples that are there. A pending alert thus keeps its `ActiveAt`, and is due in the next window that is in breach.

## The fix

An alert is kept through a takeover only where its own series have a gap. See [What a takeover keeps](../what-a-takeover-keeps.md).

## The tests

`TestATakeoverThatLacksNoSampleChangesNoPage`.
