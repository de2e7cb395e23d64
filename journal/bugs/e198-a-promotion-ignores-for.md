# E198: after a promotion, alerts ignore `for`, and short spikes page

Area: Joining, replacing and recovering

Harm: False pages

Cause: Recovery and standbys

**This bug is open.**

## Known issue

After a promotion, alerts ignore `for`, and short spikes page. No test shows it yet.

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** false page
- **Takes:** plain use: a planned promotion, with no fault and no sample missing
- **Promise:** "Rules go on from the last evaluation that was copied, with their alerts" (docs/regions.md, F4). An alert with `for` fires only after a breach of that length.
- **Shown:** 3 of 3 runs, and 1 of 1 with `--defaults`. The control, without the promotion, passes.

Twelve hosts have short spikes of `cpu > 90`. None lasts as long as the alert's `for`, so nothing pages. The standby is promoted, and the sender moves at once.

Each host whose alert was *pending* at that moment pages when a later spike falls after its `for`, although its samples between them are all there and low. In the quick setting 6 of 12 hosts paged `for: 15s` with spikes of 6 s. With the default lateness and retry horizon, 2 of 12 paged `for: 60s` with spikes of 20 s.

By the code, the longer the outage before a takeover, the longer the `for` that is passed over.

## The cause

Sure. `holeJudge.judge` (rules/holes.go) keeps every inherited alert through all windows of `Restored`: `isKept := j.isInherited(a) && ...`. It does not ask whether the alert ended for lack of samples, or on samples that are there. A pending alert thus keeps its `ActiveAt`, and is due in the next window that is in breach.

## The same mistake elsewhere

An inherited firing alert that ended for 6 s in that span, and fired again, got neither a resolution nor a new page.

Keep an inherited alert only where its series lack samples, as `mayEndForGap` does for outages.
