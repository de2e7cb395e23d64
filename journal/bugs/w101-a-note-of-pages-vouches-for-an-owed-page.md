# W101: after a reset, an owed page never came if some of its points were lost

Area: Rules and the pager

## How it showed

In an attack on [W91's fix](w91-a-reset-partition-repeats-old-pages.md), which caused it. That fix was in no release. A breach began while Alertmanager was down. The group's partition was then lost, and with it the points from the middle of the breach on.
After the reset the points that were left still showed the breach, but it never paged.

## The cause

The catalog's note stopped just before the end of a page that was owed, and did not stop at all for one that still fired. That relied on the second evaluation finding the same end as the first.
A reset loses points, so the alert could now end before the noted time, and passed for one that had been delivered.

## The fix

The notes were taken out, for [W100](w100-a-note-of-pages-outlasts-a-wrong-date.md). For this bug alone, a note could have stopped before the start of each page that is owed.

## The test

Both cases of `TestAPartitionThatIsResetSendsAnOwedPageOfWhosePointsSomeAreLost`, in `internal/ruler`, fail with the notes and pass without them. The loss was shown in the simulated world only.

## How it was attacked

Another reader [agrees with taking the notes out](../changed-fault-tests.md#notes-of-delivered-pages-and-removed-groups), since a lost page is worse than a repeated one.
