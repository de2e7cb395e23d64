# Q11: reading a series that was written out of order stopped all of a node's queries

Area: Tenants, strangers and overload

## How it showed

After 20 million points of one series in random order, one query for each core made another tenant's `count` of 100 series take 3.7 s in one run, and get 503 for 15 s in another.

## The cause

Each read sorts the points that came out of order. A query gives up its core, and learns of its timeout, only when it asks its context, and the sort never did.

## The fix

The sort asks the context every 1,024 steps, and ends at once if that fails. Decoding a long stream asks between its pieces. Sorting an index of the points with `ctxsort` would have taken as much memory again.

## The tests

`TestAReadThatMustSortASeriesCanBeStopped` in `shard`, which failed without the fix. The first case was run again on a real node. Both queries ended with their timeout, and the other tenant's slowest answer took under a second. That case asserts real time, and is not kept.

## What it cost

A counter in each step of that sort. Series that are in order, or have only a few late points, do not reach it.

## What failed first

Nothing.

## How it was attacked

We looked for other sorts in a read. The one before downsampled points are added had the same fault, and is mended too.

A second reader ran the first case again on real processes, and it passed: with 20 million points out of order, another tenant's slowest answer took under a second. They tried no other route.
