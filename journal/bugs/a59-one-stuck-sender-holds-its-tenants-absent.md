# A59: one stuck sender holds its tenant's `absent` and wide aggregates without end

Area: Late data

Harm: Crashes and hangs

Cause: Gaps and waits in rules

**This bug is open.**

## Known issue

One sender that is stuck, behind or throttled holds all of its tenant's `absent` alerts and wide aggregates for as long as that lasts. While the tenant is throttled, a slow clock is enough.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it.

The reviewer's opinion: Fixable in part: hold by source.

## Two histories

1. One sender is stuck for hours. A service that it never carried is absent, which must page.
2. The service has moved behind the stuck sender, and its points are in that queue. Nothing must page.

Only the head of the queue is ever seen. A bound by the patience would be a choice between the two, and has not been made. See also [the other assumptions](../the-assumptions-that-are-left.md).

`TestAStuckSenderHoldsAbsencesForAPatienceAtMost` plays the first, and is marked.

## The second reader's verdict

An outside test of the fixes to late data read the histories, at 754a05b2:

> Agreed only for a sender that repeats one request, so that the rest of its queue is unseen. A sender that is behind, throttled or on a slow clock shows all its series at a steady age, and one that got 400 had its valid points stored (T1146); nor does the pair justify "without end", as A30 bounds the same choice.

The wait for a request that got 400 has since been undone.
