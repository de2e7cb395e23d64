# T721: a gateway that falls behind pages until three tenants show its queue

Area: Late data

Harm: False pages

Cause: Senders that fail unseen

**This bug is open.**

## Known issue

A sparse gateway whose own link becomes slow can page falsely before a node has seen three of its tenants fall behind.

## How it showed

The first simulated story of [T291's fix](../queues-in-front.md#what-is-left) failed in two seeds of three. The test that was kept has twice its rate of requests, and passes.
We had taken this for a limit, and a second reader showed that it is a threshold. A lower one would let fewer tenants hold their neighbours' pages.

## Two histories

1. A gateway's link slows down. Two of its tenants have been seen to lag, and a third's request is still in its queue. That host must not page.
2. Two tenants have slow senders of their own, and a third's host has died. It must page on time.

The node has had the same requests at the same times. With any threshold, the same holds for one tenant fewer. See also [the other assumptions](../the-assumptions-that-are-left.md).

## The test

`TestTwoTenantsShowAGatewaysQueue` is marked. `TestSendersThatFallBehindByThemselvesHoldNoOtherTenant` has the second history.

## The second reader's verdict

An outside test of the fixes to late data read the histories, at 754a05b2:

> Agreed in part: the evidence is the same only if all three tenants come by one address or proxy, since laggards with addresses of their own show that they share no gateway. The answers conflict only for a queue of over about a horizon, because a hold that long (which three laggards already cause) keeps the second history within R16 and the target of 150 s.
