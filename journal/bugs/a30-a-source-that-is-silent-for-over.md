# A30: a source that is silent for over two hours pages

Area: Late data

Harm: False pages

Cause: Senders that fail unseen

**This bug is open.**

## Known issue

A source that is silent for over two hours pages.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it.

The reviewer's opinion: No fix: some bound is needed, and a notice came.

## Two histories

1. A site is cut off for three hours, and then delivers everything. Nothing must page.
2. It has burnt down, and nobody acts on `TidemarkSourceSilent`. Its pages must come at some time.

Nothing arrives in either. Whatever the patience, a longer cut fails the first. See also [the other assumptions](../the-assumptions-that-are-left.md).

`TestASiteIsAwaitedThroughACutOfOverTwoHours` plays the first, and is marked.

## The second reader's verdict

An outside test of the fixes to late data read the histories, at 754a05b2:

> Agreed, for the whole bug. Nothing arrives in either, and any patience fails a longer cut.
