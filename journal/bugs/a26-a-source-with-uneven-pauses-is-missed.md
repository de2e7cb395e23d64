# A26: a source with uneven pauses is missed too late

Area: Late data

Harm: False pages

Cause: Senders that fail unseen

**This bug is open** for pauses that no recorded failure explains.

## Known issue

A source that has lately paused twice by itself, as in two restarts, is noticed as silent only after as long a pause, so a cut can page. A source that writes less often than every 20 minutes is never awaited (F8).

## How it showed

A review of the documents of 1a1dfa2e found it. A source's usual gap is its second longest recent pause. Only late points showed that a pause had been an outage, and a sender that drops what it cannot send has none.

## The fix

From cluster version 10 on, a pause that a recorded failure explains is no habit.

## Two histories

1. A site's sender restarts twice, for 40 s each time. Then its uplink is cut, and nothing must page.
2. A sender rests for 40 s after each run. It rests a third time, and the tenant's pages must not wait for it.

Until 40 s into the third silence, the requests are the same. To ask for three pauses moves the line to three restarts. See also [the other assumptions](../the-assumptions-that-are-left.md).

## The tests

`TestKnownOutagesTeachASourceNoHabit` failed before. `TestTwoRestartsTeachASourceNoHabit` is marked.

## The second reader's verdict

An outside test of the fixes to late data read the histories, at 754a05b2:

> Agreed in part: the evidence is the same for the first 40 s if the restarts leave no sign, but a real restart usually shows in a new start time or in reset counters. That the second history "must not wait" is a choice, since a wait of one rest is within the targets for missing data, and the pair does not cover sources that write less often than every 20 minutes.
