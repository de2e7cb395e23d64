# A58: hosts that are a whole source and stop hold their tenant for two hours

Area: Late data

Harm: Lost pages

Cause: Hosts and sites

**This bug is open.**

## Known issue

If all the hosts of a source stop without stale markers, as a nightly job's do, they hold their tenant for two hours. After `recover`, that holds earlier evaluations too.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it.

The reviewer's opinion: Earlier windows and nightly stops are fixable.

## Two histories

1. A job has reported five hosts for some minutes, and ends without stale markers. Nothing should wait for it.
2. A site has done the same, and is cut off. Its alerts must wait.

The requests are the same. That does not hold for a job's tenth night, whose habit could be learned, or for the windows before a recovery. Neither has been tried. See also [the other assumptions](../the-assumptions-that-are-left.md).

`TestAJobThatHasEndedHoldsNothing` plays the first, and is marked.

## The second reader's verdict

An outside test of the fixes to late data read the histories, at 754a05b2:

> Agreed for a job's first run without stale markers, and the page rightly leaves out later nights and the windows before a recovery. It does not cover the sources that A20 now makes and that 1a1dfa2e did not await (T1140, T1143); in T1143 most of the series turn up from a new address, which tells it from a cut.

T1140 and T1143 have since been fixed.
