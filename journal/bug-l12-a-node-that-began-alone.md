# L12: a node that began alone serves an empty or old disk as complete

**This bug is open.**

## How it shows

A single node has grown into a cluster, and has no `--join`. It returns with an empty disk, or one from when it was alone, while the others are down, and answers as complete without their points. It was also found as P13. **This is now left only where the cluster grew on loopback,** or under an earlier release, or where the flag has been taken away again.

## The cause

Nothing that outlives the disk says that the node has had peers. An empty folder and no flags are also what a first `tidemark serve` has, and that must work at once.

## The test

`TestAFirstNodeThatHasForgottenGivesNoShortAnswer` in `test/cluster`.

## What was tried, and what is planned

Three of its four ways are closed, each with a test that was seen to fail on 18c2b0d:

- A lone node whose peer address is not a loopback one lets nobody join until it has a `--join` that names another node, and no `--expect 1`. It has to be restarted to listen beyond loopback anyway. `TestANodeThatOtherMachinesReachGrowsOnlyWithFlagsThatOutliveItsDisk`.
- The bucket is matched by any member's present address, and not only the founder's first. `TestAFirstNodeLearnsFromItsBucketAtAnotherAddress`.
- A disk that lists only former members waits for its `--join`. So a node that is alone after a recovery waits at its next start, until its seeds answer or the flag is taken away. `TestAnOldDiskThatListsFormerMembersWaitsForItsJoin`.

The first rule would close the rest if it applied on loopback too. We did not do that, because a single node could then never grow without a restart, which is promised and tested. No second reader has attacked these yet.
