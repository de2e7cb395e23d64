# The labels that a Datadog host gives its series

`TestAHostsTagsCostItsSeriesNothing` wanted a series with its host's `env:prod` to have just the labels of one that sends that tag itself. That is [T1323](../bugs/t1323-host-tags-merge-two-series.md).

It still compares all labels, now with `__host_tags__`. That takes one of `max_labels_per_series`, so the case with room for one tag has a limit of 5, and at 4 the series is stored with none.

## The second reader's verdict

Nobody has read it yet.
