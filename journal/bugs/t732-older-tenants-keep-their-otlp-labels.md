# T732: a tenant from before 0.4.0 keeps the OTLP labels that merge processes

Area: Queries, the UI and the commands

**Fixed.**

## What was wrong

In a tenant from before 0.4.0, an OTLP attribute such as `instance` can still put several processes into one series. Setting `otlp_exact_labels=true` ends that.

## Why it stayed open

It is what is left of [T341](t341-an-attribute-called-instance.md), T102 and T103. Their first fix renamed such series at finalizing, and [an outside test](t825-finalizing-paged-for-renamed-series.md) showed that this doubled sums, paged and filled `max_series`. So it was undone for tenants that exist.
One request cannot show that two senders collide. Renaming a series only once its leader has seen that has not been tried.

## What has been tried

Commit 0807bb1d gave one of two senders a label once a node had seen them take turns. That also split series that were right, doubled their sums and paged, so [it was undone](../senders-that-take-turns.md) before any release had it.

## What fixed it

[A series has one writer](../one-writer.md). The leader sees the attributes that a point hides, refuses one of the two with `conflicting_senders`, and has answers warn. Nothing is renamed.

`TestWritersThatRunAtOnceAreRefusedAndAnswersWarn` in `internal/intake` and `TestOneOfTwoSendersInTurnsIsRefusedUntilASettingKeepsThemApart` in `test/cluster` show it.
