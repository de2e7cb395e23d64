# H22: a stuck agent held the series of another agent on its host

Area: Late data

## How it showed

We attacked [F15](f15-series-not-tied-to-their-sender.md) with two agents that report for one host, from two addresses. One was stuck. The other's series had all arrived, and counted as incomplete for as long as that lasted, so their alerts did not page.
A target is known by 16 bits, so in a tenant of 20,000 hosts the same would befall some unrelated host for one stuck sender in four.

## The cause

A request that named a target held all of that target's series, whoever sent them.

## The fix

A series is spared if it has gone on beyond the request, and has always come from another address. Had its sender moved, the later points would have come from the new one.

## The test

A case of `TestASeriesThatHasArrivedDoesNotWaitForAStuckSender`, which fails without the fix.

## What it cost

A sender may have two ways out, and use the second only for a request that fails. A point of that request which lies between two regular ones is no longer awaited once the series has gone on by the first. That looks just like two agents.

Without `X-Forwarded-For`, or behind one shared address, the two agents look like two queues of one sender, and the series still waits. So does an aggregate of that host.

## What failed first

Nothing.

## How it was attacked

A second reader ran its test, and otherwise only read it. A gap in the series, and its first points, are still awaited whatever the address. The page had said that the fix cost nothing, and now names the case that it gives up.
