# T649: a `keep` rule on the replica label drops the exemplars of the series that it keeps

Area: Storage, backups and imports

Harm: Lost data

**This bug is open.**

## Known issue

A `keep` rule on the replica label drops the exemplars of the series that it keeps. It takes a rare combination.

## How it showed

An outside test of the operator's tools found it. Shown: 2 of 2 runs; the control, which drops the other half instead, passed 1 of 1.

A tenant keeps only `__replica__="a"`. That half sends a point with an exemplar, and gets 204. The point is stored, and a complete `query_exemplars` is empty.

## The cause, as the tester gave it

By leads/design.md, which the control fits: `Builder.filter` in internal/intake/decode judges `Exemplar.Series`, which lacks the replica label.

## The same mistake elsewhere, and a fix that would end its whole kind

Let an exemplar share the verdict of the series that it came with.

## What has been tried

No fix has been tried yet.

## The test

`TestTheHalfThatIsKeptKeepsItsExemplars` in `test/cluster` shows it.
