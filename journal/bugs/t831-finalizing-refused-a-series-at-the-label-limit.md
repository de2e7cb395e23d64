# T831: finalizing refused a series at the limit on labels

Area: Queries, the UI and the commands

## How it showed

In an outside test of T341's fix, an OTLP series had exactly 128 labels, and its point hid the resource's `host.name`. After `upgrade finalize` it got 400 for good. No release had the fault.

## The cause

It gained `resource_host.name`, which counts.

The broken rule: an upgrade refuses no write that was taken before it.

## The fix

Finalizing [no longer renames any series](t825-finalizing-paged-for-renamed-series.md), and that page has the options and the cost.

## The tests

`TestFinalizingRenamesNoOTLPSeries` has a series at its tenant's `max_labels_per_series`.
