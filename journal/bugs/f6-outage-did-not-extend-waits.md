# F6: an outage of the load balancer did not keep an earlier wait from running out

Area: Late data

## How it showed

HAProxy was down for 150 s, up for 20 s, and down for six minutes. Two vmagents were in their backoff during the gap. The first wait ended in the middle of the second outage: 212 false pages and 32 missed.

## The cause

Such an outage extended earlier losses by three minutes at most, as if only some retries could fail. It fails all of them.

## The fix

It extends every earlier loss for as long as it holds the tenant.

## The tests

`TestAnOutageOfTheBalancerProlongsEarlierWaits` in the simulation. It fails on 18c2b0d, and passes now.

## What it cost

It needs cluster version 3, like [F2](f2-waits-ended-on-a-timer.md).

## What failed first

Nothing.

## How it was attacked

The scenario `unreachable` makes the second outage last over an hour, which is longer than a loss is otherwise remembered.

A second reader ran the test that first showed it again, as it was written, and it passes. Beyond that the fix was only read, and nothing was found.
