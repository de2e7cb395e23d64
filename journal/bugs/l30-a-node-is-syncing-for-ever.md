# L30: with more than three replicas, a node could be `syncing` for ever

Area: Joining, replacing and recovering

## How it showed

A second reader of [P24](p24-growth-left-the-catalog-for-last.md) started four nodes with `--replicas 4`, and again with 5. `/admin/nodes` had one of them as `syncing` for as long as we looked, although nothing was left to copy.

## The cause

A node counted as needed by every group that had fewer voters than `--replicas`. But the catalog has three or five, whatever that flag says.

## The fix

The catalog makes a node wait in that way only while it has fewer than three voters.

## The tests

`TestANodeThatTheCatalogDoesNotNeedIsUp` in `test/cluster` is the first case, which was seen to fail without the fix. It passes, and so do the tests of P24 in that package.

## What it cost

Nothing.

## What failed first

Nothing.

## How it was attacked

A second reader started four nodes with `--replicas 5`, and all were `up` at each of six looks. One node that grew to five had all of them `up` within seconds, and could then be killed.
