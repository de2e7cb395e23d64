# C49: after a step, a silence was left pending if its client read the clock after sending the headers

Area: Clocks

## How it showed

In an attack on [C9's fix](c9-a-silence-after-a-step-of-all-clocks.md), on a real node whose clock had been stepped by an hour. A client sent its headers, and eight seconds later a body that named its present as the start. The silence was `pending` for an hour.
We know of no client that does so. amtool makes its body first.

## The cause

The start had been compared with the machine's clock once the body had arrived. To serve a request that waits, it was then compared with the clock at the headers' arrival instead.

## The fix

It is compared with both.

## The tests

`TestASilenceThatWaitsAtItsNodeAfterAStepOfAllClocksBeginsAtOnce`, in `test/cluster`, has gained that client, and fails without the fix.

## What it cost

After a step, a slow request has two spans of 10 s in which a planned start is taken for the present, where it had one. A clock that is read over 5 s from both moments is still not recognized, which is part of C9.

## How it was attacked

A second reader saw the test fail without the fix and pass with it, on a real node. They found nothing more by reading.
