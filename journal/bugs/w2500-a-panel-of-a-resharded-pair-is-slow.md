# W2500: a panel over an HA pair is 17 times as slow once its tenant is resharded

Area: Queries, the UI and the commands

**This bug is open.** It breaks promise B14. No answer is wrong or marked.

## Known issue

A large panel over the series of an HA pair becomes much slower when its tenant is resharded. One over 7,000 series went from 0.09 s to 1.6 s, with blocks of 30 s.

## How it showed

It is [the cause of seed 93008's failure](../promise-check-of-0.5.md#why-seed-93008-failed), where starved cores made the 1.6 s into 11. That page has the runs, and their control without pairs.

## The cause

It is traced only in part. A profile of all five nodes on 62e58808 had 61% of their time in scans. Listing the halves of the pairs took 14%, and reading chunks from blocks 26%, mostly in seeks, once for each half and partition of a series.
Replicas keep no part of a panel over pairs in a tenant with several partitions, so a refresh at another node computes every step. The run's blocks of 30 s make the seeks count for more than they would by default, which we did not measure.
Nor did we measure a tenant that is wide from its start.

## The test

`TestReplicasKeepAPairsPanelHoweverManyPartitionsItsTenantHas` in `internal/query` is marked as expected to fail. It counts the points that a refresh reads, and so shows only the part that replicas keep nothing.
