# G321: after a resharding, an HA pair's target that was 70 s late paged

Area: Late data

## How it showed

An outside test of 5805f5d4 found it. Each replica sent one scrape to the new partition, and then the target's samples came 70 s late. `sum(rate(m[1m])) < 3.9` paged, and its record was wrong.

## The cause

A part with only one point takes its step from the part before. That was looked up by the exact time of the point. A pair's old part ends at its earlier half's first point, and its new gap begins at the later half's.

## The fix

A part takes the step of the latest seam before it. That also covers two reshardings in a row.

## The test

`TestAReshardedPairMissesItsNextPointWhenTheWholeWould` compares the parts with the whole, over random offsets, cuts and reshardings.
