# X8: writes of 217 bytes each held 3 MB that nothing counted

Area: Tenants, strangers and overload

## How it showed

A series with 65,536 label references was dropped, and a valid one beside it was stored. 1,000 clients took a node of 512 MiB to over 900.

## The cause

A request is charged for what it keeps. The list of the dropped series' labels stayed with the request until its answer, and was charged nothing.

## The fix

A series that has too many labels keeps only enough to be named in the error. A list that has grown long all the same is let go after decoding. And a request is charged for its buffers, if they are larger than its contents account for. Only those of up to 128 KiB that it took from the pool are free.

## The tests

`TestASeriesWithTooManyLabelsLeavesNoMemoryBehind` in `intake/decode`, and `TestWhatADroppedSeriesTookIsChargedWhileItIsHeld` in `intake`. Both failed without the fix. The first case is now the slow test `TestADroppedSeriesHoldsNoMemory`, which fails on the old program and passes on this one.

## What it cost

One more count for each label.

## What failed first

The first fix only let the list go. Its test then found 260 kB more, in the buffer for labels, which grows before they are checked.

## How it was attacked

We followed that up with a series whose one label has 8 MB. It left 8 MB held and 8 kB charged, which led to the last part of the fix. That first charged only what the buffers had grown by, and the same request, sent again, found them in the pool and held them for nothing.

A second reader ran the first case again on real processes, and it passed, with a peak of 439 of 512 MiB. They tried no other route.
