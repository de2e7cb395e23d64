# W83: a merged gap held all its readers for the longest interval of its parts

Area: Rules and the pager

## How it showed

In an attack on [W44's merging](w44-a-gap-is-forgotten.md), which caused it. The gap of a daily group was merged with those of groups that ran each minute, and had ended within seconds of it. The merged gap had the interval of a day.
A gap suspends even the readers of the newest points for one interval after its end. So the alerts on all those metrics would have lost a day of pages. The test shows the merged gap, and that consequence is by the code.

## The cause

Gaps were merged by their last windows, and took the largest of each field. But for a reader a gap ends one interval later.

## The fix

They are merged by that later time, and a merged gap's interval reaches just to the latest of them.

## The tests

`TestTheGapOfASlowGroupIsNotMergedWithThoseOfFastOnes`, in `internal/cluster/catalog`, fails without the fix.

## What it cost

It changes what an entry of cluster version 7 does, which no release has yet.

## How it was attacked

A second reader saw the test fail without the fix. By their reading a merged gap holds each reader for at least as long as any of its parts did, also when it is merged again, and its cause is never after its end. They found no fault, and ran no real processes.
