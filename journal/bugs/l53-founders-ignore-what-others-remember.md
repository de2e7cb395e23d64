# L53: emptied founders went ahead though their bucket or a seed named a member that they had forgotten

Area: Joining, replacing and recovering

## How it showed

It was found by attacking the fix of [L44](l44-a-founder-misses-later-members.md). In each of three cases, founders with empty disks made a new cluster while a member that had joined in their absence was down with the data.

1. The bucket's catalog named that member. The founder had a peers file, and the peers in it came back on new machines.
2. An emptied peer's newer file named it. The founder had `--expect 1`, and that member in its `--join`.
3. One of three founders remembered it and waited. The other two were enough for `--expect 2`.

## The cause

1. The bucket was read only if the peers file named nobody.
2. A later member was left out if it was a seed, since founders wait for their seeds anyway. With `--expect 1` they do not.
3. A founder that waited looked to the others like any empty node.

## The fix

1. The founder also reads the bucket's catalog of the cluster that its file names, and adds its members if it is newer than the file.
2. Seeds are not left out.
3. A founder tells its callers that it waits. Those that have it as a seed wait too, as they would if it were silent.

A seed that is no founder itself is still not asked for its peers file. That matters only if `--expect` founders all missed a join, and know no member besides their seeds.

## The tests

`TestAFounderWithAPeersFileWaitsForTheLaterMembersThatItsBucketNames` is in `internal/server`. `TestALoneFounderWaitsForALaterMemberThatIsAlsoItsSeed` and `TestFoundersWaitWhileOneOfTheirSeedsWaitsForAForgottenMember` are in `internal/cluster/bootstrap`. Each was seen to fail without the fix, and passes. Only the third was run on real processes, by the second reader.

## What it cost

An emptied founder with a peers file starts up to 10 seconds later if its bucket does not answer. One founder's outdated file now holds up the others until it is deleted, and their logs name that node. The reply to a founder has one more field, which earlier releases ignore.

## What failed first

Nothing.

## How it was attacked

A second reader undid each of the three parts, and saw its test fail. The rest was run on real processes, without a bucket.

- Case 3 made a second cluster in 2 s before the fix. With it the founders still waited after 13 s and named the node, and they were ready 3 s after its file was deleted.
- Three nodes were started, killed and restarted, and then killed, emptied and started again, three times with each build in turn on a busy machine. They were ready as follows.

  | | Before | With the fix |
  |---|---|---|
  | First start | 1.9 to 2.6 s | 1.9 to 2.1 s |
  | Restart | 0.9 to 1.0 s | 0.8 to 0.9 s |
  | All emptied | 2.0 to 2.1 s | 2.1 to 3.0 s |

- The same three steps worked with one and with two nodes of 0.1.0. That release ignores the new field, so two of its founders still went ahead in case 3.

By reading, founders cannot wait for each other in a circle, since a node says that it waits only for its own forgotten members.
