# A28: a pod that moves to a silent source pages in aggregates

Area: Late data

Harm: False pages

Cause: Senders that fail unseen

**This bug is open.**

## Known issue

A pod that moves to a silent source can page in aggregates and recorded counts. With a lost zone, or over 64 silent sources, a series of which only a few samples have arrived is taken for complete (F531).

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it.

The reviewer's opinion: Recorded counts and zones are fixable, as was done for alerts and sources.

## Two histories

1. A pod ends in one site, and its successor starts in another that is cut off. The service's sum must not page.
2. The pod ends, and has no successor. The sum must page, and not wait two hours for a site that never had a part in it.

The successor has never been seen. That does not settle recorded counts and lost zones, which could wait as the counts in alerts do. That has not been tried. See also [the other assumptions](../the-assumptions-that-are-left.md).

`TestAPodThatStartsInASilentSiteIsAwaitedByEveryAggregate` plays the first, and is marked.

## The second reader's verdict

An outside test of the fixes to late data read the histories, at 754a05b2:

> Agreed for an aggregate that has no series in the silent site, after the first horizon. As the page says, it does not cover recorded counts or lost zones; nor does it cover the 64 silent sources (F531).
