# A13: a recording rule that catches up sees newer values than it would have on time

Area: Rules and the pager

Harm: Wrong answers

**This bug is open.**

## Known issue

A recording rule that catches up sees newer values than on time, if groups read each other. A skip leaves points that were recorded ahead.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it.

The reviewer's opinion: Fixable; small.

## What has been tried

The case of a negative `offset` on the rule's own group was run. On time, the rule sees the newest point that its group has written. Catching up, it sees the later one that it asks for. Groups that read each other, and the skip, were not run.

No fix was built. Keeping the input behind with its reader would delay the pages of that input's other readers. A late rule would have to read each input only as far as that had been written on time, and a query has no such bound for one metric.

## The test

`TestARecorderThatCatchesUpSeesWhatItWouldHaveOnTime` in `internal/ruler`.
