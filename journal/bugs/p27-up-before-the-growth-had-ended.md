# P27: three nodes were `up` while some partitions still needed the first

Area: Checking the fixes

## How it showed

In the story `recover` with seed 270105, a recovered node was joined by two others. The moment that all were `up` and every partition listed three replicas, it was paused.
For all 20 s of the pause the other two refused some writes and marked some answers. Nothing was lost. The new story `grow-pause` does only that, and showed partitions without a leader.

## The cause

`/admin/nodes` went by the leader's list of voters. That has all three as soon as the [joint change](p5-growth-through-two-voters.md) begins, though every majority needs the first node until it has ended.
A follower also goes by the old voters until it hears that a change is committed. The record does not show which of the two it was.

## The fix

A node is `syncing` while one of its own replicas is in a joint change, or knows of fewer than three voters where the leader knows of more.

## The tests

`TestNewcomersAreUpOnlyOnceTheyCanDoWithoutTheFirstNode` in `test/cluster` and the story `grow-pause` both failed without the fix. [The journal of the check](../promise-check-after-the-fixes.md) has the rerun of the first story.

## What it cost

Nodes are `up` a moment later.

## What failed first

The fix of [P24](p24-growth-left-the-catalog-for-last.md) closed the long gaps, but not this one.

## How it was attacked

By reading: an ordinary move goes from three voters to four and back, so it does not make the other nodes flicker to `syncing`.

A second reader ran `grow-pause` again, and it held in all six rounds.
Another grew one node to five, and killed the first the moment that all were `up`. In each of three runs every partition had a leader again.
