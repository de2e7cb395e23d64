# P48: a marked list of rules took up to six seconds at a node without a replica

Area: Checking the fixes

## How it showed

The author of [P46](p46-the-waits-of-a-marked-list-added-up.md)'s fix suspected it, and a second reader tried it. Of five real processes three were paused, among them all the replicas of one partition. A tenant had twelve groups.
At the fifth node, eight lists of eight took 6.1 s, also half a minute into the outage. Promise Q2 allows one second. A query at that node took 0.7 s. Every list was marked, so no answer was wrong.

## The cause

A list asks for the state of its groups, for the reason why they are behind, and for the watermark, one after the other. Each question waited two seconds if some partition had no replica that answered.
None of them asked the network whether those replicas had long been silent. P46's fix did not change these waits. A node that has a replica of each partition always has an answer, so a cluster of three with three replicas was spared.

## The fix

Before each of the three questions, `Scheduler.Hurry` asks the network whether all the replicas of one of the tenant's partitions have been silent for half a second. If so, the question gets 0.25 s.
That alone would mark lists whose other replicas are only slow. But the fix of [P49](p49-a-list-from-a-minority-is-not-marked.md) then asks again about each group without a majority, unless that has been silent for four seconds.
Only the lists have this deadline. The ruler finds its watermarks as before.

## The test

`TestAListIsMarkedWithinASecondAtANodeWithoutAReplica`, in `internal/api/rulesapi`, was marked as expected to fail, and passes. It has one group, so it shows two of the three waits.
With four of five real processes paused and twelve groups, the first list took 4.0 s, the second 1.0 s, and those from seven seconds on 0.9 s.

## What it cost

While a partition is wholly silent, a list may show an earlier watermark, or a slow partition as the reason why a group waits.
In the first seconds of such an outage, a marked list takes up to 4 s, as promise Q2 allows.

## How it was attacked

A second reader attacked it together with [P49](p49-a-list-from-a-minority-is-not-marked.md#how-it-was-attacked). No list was slow in a healthy cluster, nor beside one failed node that had been filled.
