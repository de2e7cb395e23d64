# W94: a total beside a lost block paged when two deletions evened out

Area: Rules and the pager

## How it showed

In an attack on [D15's early totals](d15-lost-block-stops-a-group.md), in simulation. Two hosts always added up to 10. While their group waited for a block, the recorded series of one was deleted, and the input of the other.
`sum(each) < 5` then fired from 110 s, in spite of a `for` of a minute. The group's own windows record the first host again, and do not fire.

## The cause

The total was trusted where as many points were stored as the recorder's expression gave. There was one of each, but of different hosts.

## The fix

Comparing the series and their values mended it, but not [W95](w95-a-late-write-hides-a-deletion.md). So the early totals were taken out.

## The tests

`TestATotalBesideALostBlockDoesNotPageForTwoDeletionsThatEvenOut`, in `internal/ruler`, fails with the early totals that counted points.

## What it cost

Such a total waits for its group again, which is part of D15.

## How it was attacked

A second reader checked the removal, as [the page of W95](w95-a-late-write-hides-a-deletion.md#how-it-was-attacked) tells.
