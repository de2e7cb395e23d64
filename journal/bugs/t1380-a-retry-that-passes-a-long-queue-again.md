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

## One seed, two traces

The test failed its replay check, and three places depended on chance. `queues.update` settled laggards while it went through a map of queues, though each laggard is in two; it now settles them once all are judged. `noteFailure` took its figures from whichever queue came last; it now takes the longest wait and the earliest point. The third was a race in `Dispatcher.Repeat`, which woke the dispatcher for a page that still fired, but not for one that had ended and was left firing. A new leader mends all its tenants' stragglers at the same instant, so such a page was repeated in the round that another tenant began, or only in a later one. `Repeat` now wakes the dispatcher for any page that the destination has yet to take as resolved, and notes nothing for the others. That costs a round every four seconds while such a page has a straggler. Printing every event of five runs showed the place. The order of tenants in the ruler's scheduler was a wrong guess: it varies, but does not change this trace. `TestAnEndedPageThatIsNotYetResolvedIsRepeatedAtOnce` tests the third place by itself.
