# W18: a recording rule that is both moved and relabelled during a hold counts its series twice

**This bug is open.**

## How it shows

One apply renames a recording group and gives its rule a label, while the tenant is held. For the windows of the hold, `sum(peak)` counts the hosts that were on time twice, and an alert on it pages. So it does if the label comes first, in the same hold.

## The cause

The old group has written those windows early, with the old labels. The new group begins at the watermark, so that its readers find [no hole](bug-w3-a-new-recorder-leaves-a-hole.md), and writes them again with the new ones.

## The test

`TestARuleThatIsMovedAndRelabelledDuringAHoldCountsNoSeriesTwice`, in `internal/ruler`. The [random edits](edits-and-holds.md) leave this order of edits out until it is fixed.

## What was tried

[W17's fix](bug-w17-a-moved-rule-leaves-its-old-series.md) ends the overlap with the hold, but cannot take points back. The deleted group would have to finish its windows, with its readers waiting for it, and the new one begin after them. That needs the catalog to keep a deleted group until it is done, as [W19](bug-w19-an-edit-reaches-back-into-a-hold.md) does. It has not been built.
