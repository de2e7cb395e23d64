# T826: finalizing shut out a tenant at 60% of its `max_series`

Area: Queries, the UI and the commands

## How it showed

In an outside test of T341's fix, a tenant with `max_series=1000` sent 600 OTLP series whose points hid the resource's `host.name`. After `upgrade finalize` each export got 503, and `count` gave 400. No release had the fault.

## The cause

The series were renamed, and both names counted. The old ones were ended even where the new were refused.

The broken rule: an upgrade refuses no write that was taken before it.

## The fix

Finalizing [no longer renames any series](t825-finalizing-paged-for-renamed-series.md), and that page has the options and the cost.

## The tests

`TestFinalizingRenamesNoOTLPSeries` has a tenant with no room for second names, and `TestOldLabelsAddNoLabelAndNoSeries` has `target_info`.
