# F24: tenants that seldom met a node were missed there too late

Area: Late data

## How it showed

A second reader of the first fix of [F22](f22-a-direct-writer-hides-a-lost-intake.md) had its simulated agents send every 15 s in place of 5. Four of five tenants stopped with the checks, and a watermark still passed points that were on their way. Without the direct writer it did not.

## The cause

That fix waits until three tenants are each overdue. One intake gets only its share of a tenant's requests, so that can take longer than the lateness.

## The fix

The second step of F22 counts all the writes from the load balancer's address as one, so it is as quick as if nobody wrote directly. Where addresses tell nothing, this is part of what is left of F22.

## The test

The row "each is missed only late by itself" of `TestADirectWriterDoesNotHideThatTheTenantsOfAnAddressHaveLostANode`.

## What it cost

That of F22.

## What failed first

Nothing.

## How it was attacked

A second reader ran its test with 20 seeds, and one failed: to be as quick as if nobody wrote directly was not always quick enough. That is [F26](f26-a-quiet-route-was-missed-too-late.md).
