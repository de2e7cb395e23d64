# L31: the last node of a second cluster never stopped

Area: Joining, replacing and recovering

## How it showed

`TestASecondClusterStopsWhenTheFirstReturns` failed in the first run of all the slow tests together, on dc89dd8. It had passed each time by itself. Three founders had returned empty and formed a second cluster, as in [L20](l20-founders-return-empty.md).
When the real cluster came back, two of them stopped serving within half a second of each other. The third ran on for the three minutes that the test waits, and told its operator to start the other two again.

## The cause

The fix of [L1](l1-a-second-cluster-is-founded.md) has a node ask each unknown caller whether it belongs to an earlier cluster. It did so only between two attempts to catch up with its own catalog, and such an attempt lasts until the catalog has a majority.
So once two founders had stopped, the third never asked again. It took the calls of the real cluster, but asked them only for a newer catalog of its own.

## The fix

A node that is catching up now puts the same question to any node of another cluster that it meets. What counts as proof is unchanged: that cluster must have a majority, and must have had the addresses of all this one's founders first.

## The tests

`TestTheLastNodeOfASecondClusterStopsToo` leaves nothing to chance: the other two founders are down before the real cluster returns. It fails with a binary of dc89dd8, with the message of the first failure. With the fix, it and the test that first showed the bug passed three times each. That test is unchanged.

## What it cost

A node without a majority makes one more inquiry in each round of its search, and only while a node of another cluster calls it or sits at an address that it knows. No format changed.

## What failed first

The fix of L1, whose test met this order of events only on a busy machine.

## How it was attacked

A second reader tried the reverse, once: one node of the real cluster returned alone beside the working second cluster. After 20 s it still ran with its disk, and was not ready.
Then two founders were killed while the third ran on, and the rest of the real cluster returned. The third stopped, and every point of the real cluster was read back.
