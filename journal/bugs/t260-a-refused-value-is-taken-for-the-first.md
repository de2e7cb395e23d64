# T260: the stored value gets 400, and a refused one gets 204

Area: Storage, backups and imports

An outside check of clients' recorded requests found it, on real processes.

## How it showed

A series got 1, and two blocks later 2 for the same millisecond, which rightly got 400. For the next two hours or so, 1 got 400 and 2 got 204. Queries returned 1 throughout.

## The cause

A batch is appended before it is compared, so the refused value went into a block of its own. The older block left the disk first, and reading back, which looked only there, took the refused value for the first.

## The fix

Each half has its own. Reading back now reads the bucket too, as [A1](a1-a-second-value-is-acknowledged.md) tells with the rule and the cost. That also covers the refused values that earlier releases have sealed.
And sealing leaves a refused value out, as [T605](t605-a-refused-value-is-answered.md) tells.

## The test

`TestARefusedValueOfAnyKindDoesNotOutliveTheFirst` in `shard` sends both values again once only the bucket has the first, for numbers, histograms and deltas, and for series that were forgotten in between.
