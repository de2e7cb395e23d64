# E530: a refused value may stand after a block is given up

Area: Tenants, strangers and overload

Harm: Wrong answers

Cause: Unmarked answers

**This bug is open.**

## Known issue

After a lost block is given up, a value that got 400, or the second of two values, may stand. That is left for blocks that earlier releases sealed.

## How it showed

An outside review of f5a61808 found it in the journal, the manual and the code.

- **Takes:** A rare combination
- **Promise:** G3, S14
- **Source:** T605, D65; `docs/guarantees.md`, part 1

## What we weighed

Nothing was built. Once the first value's block is lost, a later block that has a value for that time looks the same whether or not the lost one had another. To drop such values would lose acknowledged points on a guess, and [D65](d65-a-rescue-of-old-blocks-keeps-the-later-value.md) has the two histories for a rescue.
What is left to try is before the loss: to compare all old blocks that overlap, once, and rewrite those with second values. A merge of such blocks does that already.

## The test

`TestTheFirstValueStandsThoughItIsFromBeforeAnUpgradeAndNoFollowerHasAllOfTheLostBlock` in `shard` is marked as expected to fail.
