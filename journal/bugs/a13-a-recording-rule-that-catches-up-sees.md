# A13: a recording rule that catches up sees newer values than it would have on time

Area: Rules and the pager

## What happened

A recording rule that catches up sees newer values than on time, if groups read each other. A skip leaves points that were recorded ahead.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it.

The reviewer's opinion: Fixable; small.

## What was tried first

The case of a negative `offset` on the rule's own group was run. On time, the rule sees the newest point that its group has written. Catching up, it sees the later one that it asks for. Groups that read each other, and the skip, were not run.

No fix was built. Keeping the input behind with its reader would delay the pages of that input's other readers. A late rule would have to read each input only as far as that had been written on time, and a query has no such bound for one metric.

## The fix

The API refuses a group if one of its rules would read ahead, by a negative `offset` or `smoothed`, into what its own circle of groups writes. It also refuses the group that would close such a circle. No window can wait for those points, so no answer would be the same on time and late. Without reading ahead, groups in a circle take turns in one total order.

A group that is stored already goes on running, as does one that a restore brings, because failing it would stop pages. Two groups that are saved at the same moment through two nodes can still close a circle. The points that a rule has recorded ahead of a skip were made from complete series, so they stay.

## The tests

`TestARuleMayNotReadAheadIntoItsOwnCircle` in `internal/api/rulesapi` takes the place of the marked test, whose group is now refused.
