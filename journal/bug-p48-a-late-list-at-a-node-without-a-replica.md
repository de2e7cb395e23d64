# P48: a marked list of rules takes up to six seconds at a node without a replica

**This bug is open.**

## How it showed

The author of [P46](bug-p46-the-waits-of-a-marked-list-added-up.md)'s fix suspected it, and a second reader tried it. Of five real processes three were paused, among them all the replicas of one partition. A tenant had twelve groups.
At the fifth node, eight lists of eight took 6.1 s, also half a minute into the outage. Promise Q2 allows one second. A query at that node took 0.7 s. Every list was marked, so no answer was wrong.

## The cause

A list asks for the state of its groups, for the reason why they are behind, and for the watermark, one after the other. Each question waits two seconds if some partition has no replica that answers.
None of them asks the network whether those replicas have long been silent. P46's fix did not change these waits. A node that has a replica of each partition always has an answer, so a cluster of three with three replicas is spared.

## The fix

None has been built. The questions should pass over a replica once `rpc.Network.SilentFor` says that it has been silent for four seconds. The ruler finds its watermarks by the same code, so that needs the simulations of alerts.
A plain deadline of one second would mark lists whose replicas are only slow.

## The test

`TestAListIsMarkedWithinASecondAtANodeWithoutAReplica`, in `internal/api/rulesapi`, is marked as expected to fail. It has one group, so it shows two of the three waits.
