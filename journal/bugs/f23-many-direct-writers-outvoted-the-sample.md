# F23: seventeen direct writers outvoted any number of tenants that had lost a node

Area: Late data

## How it showed

A second reader of the first fix of [F22](f22-a-direct-writer-hides-a-lost-intake.md) had 400 tenants stop at an intake together with its health checks. With 16 others that went on it saw the sign, and with 17 it did not. The README had asked only for twice as many as go on.
We saw that in the intake's evidence, and did not play it through to a page.

## The cause

The silent tenants were counted in a sample of 32, and the writing ones among all.

## The fix

The second step of F22, which goes by address and needs no majority. Where addresses tell nothing, this is part of what is left of F22.

## The test

`TestALostRouteHoldsAllItsTenantsOnceAndNoOthers` has 400 that stop and 20 that go on.

## What it cost

That of F22.

## What failed first

Nothing.

## How it was attacked

A second reader attacked it with [F22](f22-a-direct-writer-hides-a-lost-intake.md), and found nothing that depends on the number of tenants.
