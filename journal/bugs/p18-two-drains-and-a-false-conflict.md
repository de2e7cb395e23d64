# P18: two drains at once left too few nodes, and a dashboard that was saved got 412

Area: Joining, replacing and recovering

## How it showed

Two of four nodes were drained at once, through different nodes, and both calls succeeded. Separately, a node was cut off before it heard that a dashboard was saved. It tried again after another's save, and answered 412.

## The cause

The count of the remaining nodes was made before the change, outside the catalog's log. A repeated save was known only by the dashboard still being the same.

## The fix

From cluster version 3 the change says how many nodes must be left, and the catalog checks that as it applies it. Each replica remembers its last 64 conditional saves and deletions, also in its snapshots, and answers a repeat of one as done. Answering 503 to every conflict after an unanswered attempt would have hidden real conflicts for as long as one replica was silent.

## The tests

`TestTwoDrainsAtOnceDoNotLeaveTooFewNodes` in `test/cluster` repeats the first case, and `TestASaveThatIsRepeatedAfterAnothersIsNoConflict` in `partition/dashboard` has the entries of the second. Both were seen to fail without the fix. The random run that first showed the second was not repeated.
`TestASaveThatIsRepeatedAfterASnapshotIsNoConflict` was marked as expected to fail, and passes unchanged. Three tests beside it have a repeated deletion, a deleted tenant, and the way in which an earlier release reads such a snapshot.

## What it cost

A new field in a change of the catalog. A snapshot has up to 64 more small entries. They need no cluster version, since an earlier release takes each for the removal of a dashboard that it does not have yet.
A snapshot that such a release wrote has none, so the fix is whole once all nodes run this one.

## What failed first

At first the saves were only in memory, so a replica that had just been opened from a snapshot still answered 412. And a deletion had nothing by which to know its repeat.

## How it was attacked

A later request with the same content must still be a conflict, and is.

A second reader drained all of five nodes at once, each through itself, ten times. Exactly two calls succeeded each time. The part about dashboards was only read.

Another reader tried the snapshots on three real nodes, with a build that takes one every two seconds. They went from 0.1.0 to that build one by one, made conditional saves and deletions, and went back. One also returned empty as 0.1.0, and was filled from the others.
Every node had just the 27 dashboards that it should, and all 36 after more changes and another upgrade. The same held with the last build of cluster version 6 in place of 0.1.0.
So the last release can read what is written, as [the rule for formats](../../CONTRIBUTING.md#changing-a-format) demands. Replicas that remember different saves cannot drift apart, since a repeat and a conflict both change nothing.
