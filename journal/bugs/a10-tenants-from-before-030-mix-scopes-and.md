# A10: tenants from before 0.3.0 mix scopes and Influx buckets in one series

Area: Queries, the UI and the commands

Harm: Wrong answers

**A part of this bug is open.**

## Known issue

In a tenant from before 0.3.0, two scopes or Influx buckets share a series for their first points, and for good if they keep to different nodes. Setting `otlp_scope_labels` and `influx_bucket_label` ends that.

## How it showed

A review of the documents of 1a1dfa2e found it among our limits. Such a tenant has neither label, since adding them would rename all of its running series. So the counters of two buckets interleave.

## The fix, and what is left

A node now [keeps senders apart once it sees them take turns](../senders-that-take-turns.md). That page has the rule, the options and the costs.
For their first points there are two histories. For senders that keep to different nodes a fix is possible, at the series' leader, and is not built.

`TestBucketsThatKeepToTheirOwnNodesShareNoSeries` in `test/cluster` is marked as expected to fail.
