# A14: what rules recorded under a wrong future date stays

Area: Rules and the pager

## What came before

[Each source now confirms a leap](../each-source-confirms-a-leap.md), so no rule records beyond the time of a sender that has the true date. `TestAllClocksAhead` shows that with the real ruler.
What was left has a twin. The nodes and all of a tenant's senders go an hour ahead, and later back: either the first step was wrong, and the records between should go, or the second is, and they are true.
The test moves the watermark itself, as such senders would.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Fixable: delete the rules' future points at the correction.

## What has been tried

It has become rarer, since the watermark [no longer follows a date that the senders contradict](../who-votes-on-the-date.md). It now takes senders that share the wrong date, or what is left of [A33](a33-a-cluster-that-starts-with-its-clocks.md).

Deleting the rules' later points at a `Rewind` was considered, and not built. A group is also rewound when it is the earlier date that is wrong, and the deletion would then destroy true records. `LeaptOver` tells the two apart only by likelihood. A selector for a rule's name can also match a sender's series. A safe fix lets a rule's new value replace its own old one, which needs a new kind of log entry, since the first value of a point wins today.

## Whether it has a fix

Second reader, 2027-01-10. **The verdict stands.** The two histories of the first section have the same ticks and the same points. Replacing the records is right in one, and destroys true records in the other. The senders' own points of that time stay too, so the records agree with what is stored. A silent or new tenant has [the twins of A33](a33-a-cluster-that-starts-with-its-clocks.md).

Prometheus keeps what has the later date as well. A real Prometheus 3.16.0 took a point 9 minutes ahead, and then refused that series' current point as out of order. I did not step its clock under its rules.

An operator who knows which date was wrong can delete those records and replay the rules.

## The fix

An outside review of f5a61808 overturned that verdict: the records need not be replaced, only marked. A lane that is set back has the catalog mark its records from then up to its last window, as it does short records. Answers that read them are incomplete, and an alert on them goes by what their rules give now.

A lane that is set back by over 15 minutes, and may return, marks only the minutes that it does repeat. Otherwise a clock that was a year behind for a moment would mark a year of true records.
If it is the earlier date that is wrong, true records are marked, until an administrator sets `loss_accepted_until`. The marks need cluster version 12.

## The test

`TestWhatWasRecordedUnderAFutureDateIsMarked` compares with the run without the wrong date. It [replaces](../changed-tests/moved-rules-averages-and-wrong-dates.md) the marked test.
