# A14: what rules recorded under a wrong future date stays

Area: Rules and the pager

Harm: Wrong answers

Cause: Wrong clocks

**This bug is open.** It was taken for a limit without a fix, but [there is a way](#a-way-to-fix-it).

## Known issue

If a tenant's senders share a wrong future date, what its rules record then stays in place of the true values, as in Prometheus. The time between is never evaluated. The same goes for a tenant whose senders are new or silent then.

## What is fixed, and what is left

[Each source now confirms a leap](../each-source-confirms-a-leap.md), so no rule records beyond the time of a sender that has the true date. `TestAllClocksAhead` shows that with the real ruler.
What is left has a twin. The nodes and all of a tenant's senders go an hour ahead, and later back: either the first step was wrong, and the records between should go, or the second is, and they are true.
The marked test moves the watermark itself, as such senders would.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Fixable: delete the rules' future points at the correction.

## What has been tried

`TestWhatWasRecordedUnderAFutureDateGivesWayToTheTrueValues` shows it, and is marked.

It has become rarer, since the watermark [no longer follows a date that the senders contradict](../who-votes-on-the-date.md). It now takes senders that share the wrong date, or what is left of [A33](a33-a-cluster-that-starts-with-its-clocks.md).

Deleting the rules' later points at a `Rewind` was considered, and not built. A group is also rewound when it is the earlier date that is wrong, and the deletion would then destroy true records. `LeaptOver` tells the two apart only by likelihood. A selector for a rule's name can also match a sender's series. A safe fix lets a rule's new value replace its own old one, which needs a new kind of log entry, since the first value of a point wins today.

## Whether it has a fix

Second reader, 2027-01-10. **The verdict stands.** The two histories of the first section have the same ticks and the same points. Replacing the records is right in one, and destroys true records in the other. The senders' own points of that time stay too, so the records agree with what is stored. A silent or new tenant has [the twins of A33](a33-a-cluster-that-starts-with-its-clocks.md).

Prometheus keeps what has the later date as well. A real Prometheus 3.16.0 took a point 9 minutes ahead, and then refused that series' current point as out of order. I did not step its clock under its rules.

An operator who knows which date was wrong can delete those records and replay the rules.

## A way to fix it

An outside review of f5a61808 overturned that verdict. What follows is not built.

The span could be evaluated again when the clock passes it once more, and a rule's new value could replace its own. Records would then agree with the stored samples in both histories, but that needs a new kind of log entry. The cheaper way is to mark the answers that read records from a span that was rewound. It costs nothing in good health, and should come first.
