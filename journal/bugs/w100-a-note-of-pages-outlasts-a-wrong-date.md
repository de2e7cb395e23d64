# W100: a note from a wrong date kept a breach from paging after a reset

Area: Rules and the pager

## How it showed

In an attack on [W91's fix](w91-a-reset-partition-repeats-old-pages.md), which caused it. That fix was in no release. The date was ten minutes ahead, and was set right. A partition lost its replicas, and a breach began a minute or two later.
The partition was reset some minutes after that, and the breach never paged.

## The cause

The partition's leader had noted in the catalog that all pages up to some time were delivered. By the right date that time was still to come. The leader took such a note back when it saw the date set back, but it could not if the catalog was down, or if the partition was lost first.
A note that lay in the future was ignored, but by the time of the reset it lay in the past.

## The fix

The notes were taken out. Trying again, or letting every node take back all notes, would only have made the case rarer, since the nodes that saw the date set back may all stop before the catalog is back.

Take two histories that leave the same note, and in which every node is down from just after it until the reset. In the first the date was right, and the breach before the noted time has paged.
In the second the date was ahead and has been set right, and the breach came afterwards, in points that the senders then deliver. The survivors have the same note and the same points. So no note that is only a time can be believed.

## The test

Both cases of `TestAPartitionThatIsResetPagesForTheMinutesThatAWrongDateHadPassed`, in `internal/ruler`, fail with the notes and pass without them. The loss was shown in the simulated world only.

## What it cost

All of W91 is open again.

## How it was attacked

Another reader [agrees with taking the notes out](../changed-fault-tests.md#notes-of-delivered-pages-and-removed-groups), since a lost page is worse than a repeated one.
