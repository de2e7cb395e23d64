# F10: a split that began after its nodes were lost held nothing

Area: Late data

## How it showed

Three nodes of seven were down for 130 s, and came back behind a split, where they were ready and refused writes. That gave 101 false pages in four minutes.

## The cause

A sign of a split only prolonged a freeze that was still running.

## The fix

It starts a new freeze for each intake that is away and has none. A partition now lists an intake until it is removed, so this also works after hours.

## The tests

`TestASplitHoldsThoughItsNodesWereLostEarlier`. It fails on 18c2b0d, and passes now.

## What it cost

It needs cluster version 3. Nodes that were stopped and then switched off look like such a split, if they hold half the replicas of some partition.

## What failed first

One block of the scenario `freeze` demanded the old behaviour, and [was changed](../changed-fault-tests.md#waits-that-end-on-evidence).

## How it was attacked

The test tries both a crash and a clean stop before the split.

A second reader ran the test that first showed it again, as it was written, and it passes. Beyond that the fix was only read, and nothing was found.
