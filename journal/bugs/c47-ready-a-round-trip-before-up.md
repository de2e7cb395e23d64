# C47: a test took a ready node for one that is already listed as up

Area: Checking the fixes

**The test was wrong.** The program has not changed.

## How it showed

`TestANodeWithANewDiskIsNotReadyWhileItIsBeingFilled` failed once on crowded cores. The refilled node was ready after 38 s, but was listed as `syncing`. The write after the next node's stop succeeded.
A copy of the test without its bulk of data asked for the state every 200 ms. In 2 runs of 12 the first answer was `syncing`, and in all of them the node was `up` within about a second.

## The cause

A node is ready once its own replicas are voters. Since [L49](l49-a-replacement-is-listed-too-early.md) it is listed as `up` a round trip later, when the leader knows that the others have heard so.
The test is older than that, and delays messages by 200 ms. It passed only because its question was delayed too. [The guide](../../docs/operating.md#replacing-a-node) names the two steps apart.

## The fix

When the node is ready, the test demands that the leaders have promoted it in both groups, which they count before the node can know. It demands `up` at its end. [The changed tests](../changed-fault-tests.md#a-ready-node-that-is-not-yet-up) has the details.

## The tests

It passed eight times of eight, all at once on crowded cores.

## What it cost

Nothing.

## What failed first

Nothing.

## How it was attacked

With the fix of [L2](l2-ready-before-it-counts.md) taken out, the node was ready after 12 s. The test then failed both on the count of promotions and on the write.
