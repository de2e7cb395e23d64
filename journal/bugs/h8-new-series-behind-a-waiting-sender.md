# H8: new series behind a waiting sender were given up

Area: Late data

## How it showed

A pod was replaced by one whose points waited in a stuck sender. After one retry horizon, `count by (service)` paged for a service that had never been thin.

## The cause

One sender's trouble held the series that had never been seen for a horizon at most. That met a target for the delay of pages, at the price of false ones.

## The fix

Such series, which we call *strangers*, are awaited for as long as their sender is failing, behind or without its node. They could have any labels, so they hold every aggregate and absence, but for those of another sender's host.

It is not enough that an absence names a host, which may be new and behind the waiting sender. One of that host's series must *vouch*: it has the gap, and either cannot be that sender's or has got past its trouble.
A stranger may also replace the partner in a join on other labels, so such a join waits once its partner has had a gap.

## The tests

`TestNewSeriesBehindAWaitingSenderAreAwaited` in the simulation. It fails on 18c2b0d, and passes now.
`TestOnlyAnotherSendersHostIsAbsentDuringAHold` fails if a name alone is trusted, and `TestAJoinWaitsForAStrangerThatMayHaveReplacedItsPartner` without the rule for joins.

## What it cost

One stuck or lagging sender stops its tenant's wide aggregates and absences until it is mended. In the simulation's 20 minutes of `series-limit` they took 768 s at the median and 1,277 s at most, and in `lagging-sender` 343 and 611 s. Pages whose series had arrived took 17 s in both.
The other doubtful pages took 16 s at the median, but 939 and 332 s at most, which misses their target of 110 s. It was missed before too, by less. We did not trace those pages; [F11](f11-hosts-of-a-stuck-relay.md) would explain some.
It needs cluster version 3.

## What failed first

Tests that demanded a wide alert while a sender was stuck [were changed](../changed-fault-tests.md#a-stuck-sender-holds-wide-alerts).

## How it was attacked

The two smaller tests are our own attacks on the first design.

A second reader played the simulation's scenarios with a stuck or lagging sender, and found [H14](h14-a-late-voucher-skipped-a-transition.md): a series that vouched late lost a page.
