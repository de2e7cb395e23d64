# D15: a lost block stops the alerts that share a group with a rule that reads it

**This bug is open.**

## How it shows

A recording rule reads seven days, in which the bucket has lost a block. An alert in the same group reads nothing of it, and does not fire until the block is [given up](../docs/storage.md#giving-up-a-lost-block) or leaves the rule's range. The group shows that it waits for a query. Sending the points again does not help.

## The cause

A group evaluates each window as a whole, and waits while any of its answers is incomplete.

## The test

`TestOneLostBlockStopsNoAlertThatDoesNotNeedIt`, a slow test in `test/cluster`. It is the first case of [S5](bug-s5-one-lost-block.md) as it was written.

## What was tried

S5's fix gave the operator a way out. No more was tried. Letting the other rules go on needs a window for each rule, and the knowledge of which of them read the one that waits.
