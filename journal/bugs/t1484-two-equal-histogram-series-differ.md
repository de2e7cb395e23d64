# T1484: two series of equal histograms differ

Area: Queries, the UI and the commands

An outside test of a fix of [T924](t924-changes-counted-empty-buckets.md) found it. `a != bool b` is 1 if the two list an empty bucket at different times, where Prometheus gives 0. It has T924's cause, and was fixed with that.
