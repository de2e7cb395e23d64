# T732: a tenant from before 0.4.0 keeps the OTLP labels that merge processes

Area: Queries, the UI and the commands

Harm: Wrong answers

**A part of this bug is open.**

## Known issue

In a tenant from before 0.4.0, an OTLP attribute such as `instance` puts several processes into one series for their first points, and for good if they keep to different nodes. Setting `otlp_exact_labels=true` ends that.

## Where it comes from

It is what is left of [T341](t341-an-attribute-called-instance.md), T102 and T103. Their first fix renamed such series at finalizing, and [an outside test](t825-finalizing-paged-for-renamed-series.md) showed that this doubled sums, paged and filled `max_series`. So it was undone for tenants that exist.

## The fix, and what is left

A node now [keeps senders apart once it sees them take turns](../senders-that-take-turns.md). That page has the rule, the options and the costs.
For their first points there are two histories. For senders that keep to different nodes a fix is possible, at the series' leader, and is not built.

`TestHiddenResourcesThatKeepToTheirOwnNodesShareNoSeries` in `test/cluster` is marked as expected to fail.
