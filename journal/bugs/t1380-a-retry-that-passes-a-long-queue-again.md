# T1380: a retry that passed a long queue again was not awaited

Area: Late data

## How it showed

The evidence of [A17](a17-false-pages-on-a-starved-host.md) had requests that waited in a queue, failed at a killed node, and waited again. With a steady queue of over two minutes, the simulation still had early watermarks, in both of two seeds. No real node has shown it since T291 was fixed.

## The cause

A retry was awaited for a horizon from its failure, and not also for the queue's length. And a steady queue became its senders' habit while such retries were still in it.

## The fix

An intake that sees a queue notes each lost node, and each tenant's failed requests. It holds for their retries for the queue's length and a horizon. After a lost node, the queue is no habit until that length and 90 s have passed.

**The cost:** behind a queue, a failure delays alerts about missing data by up to the queue's length more. A bystander's bound is unchanged. One tenant's failures do not keep a queue from becoming a habit, since that would hold others.

## The test

`TestARetryThatPassesALongQueueAgainIsAwaited` fails without it. It has lost nodes, and no refusals.
