# A snapshot that holds up nobody

Date: 2027-01-08. Status: current.

**Problem.** No entry of a partition is applied while its snapshot is *captured*, so its writes wait, and so do the queries that wait for them. And after a burst of series, the snapshot that evicts them held the shard's lock while it went through every slot three times.

`BenchmarkStalls` in `internal/partition` has a partition as full as one of Harborlight's: 300,000 series, 60,000 descriptions of metrics and 20,000 recorded series. It then forgets and evicts a burst of 400,000. Three runs each, alternately:

| | 3650af9d | Now |
|---|---|---|
| The capture, ms | 29.5, 29.8, 45.9 | 1.1, 1.5, 1.9 |
| A reader's longest wait for the lock, ms | 7.5, 6.4, 12.9 | 0.3, 0.6, 0.7 |

**The capture** copied the series table, and sorted and encoded the rules' state, the metadata and the pagers.

- The table is now *frozen*. It saves a page of 170 records just before it first changes one, until the snapshot's writer has read them all. The invariant is that every change goes through `Edit` or `SwapTrail`.
- Groups, pages, descriptions and silences were already immutable, so the capture only lists them. To be sure, we once had every entry of the rule state checked for changing an earlier capture. None did in the 139 of the ruler's tests that we ran so.

**The eviction** now gives memory back as it goes. A page of records is freed with its last series, two buckets of the hash table merge when they are half empty, and each run of serial numbers counts its living series. Forgetting takes the lock for 4,096 slots at a time.

**What is left.** The watermark and the usage totals are still encoded in the capture, and a deletion still goes through all slots in one hold of the lock. Snapshots and seals allocate about 12 bytes a point, which is little beside the write path, so we pooled nothing there. We did not measure what these changes alone do to a cluster's p99.
