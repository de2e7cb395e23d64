# K7: one start with an old date made rules evaluate all the time since

## How it showed

A single node ran for 15 s with an old date, and then with the right one. After two hours behind, it paged for a breach that had ended before the rule was made. After 20 years behind, a real breach did not page, because the group was catching up from 2007.

## The cause

A partition took any much earlier date for the correction of a wrong one, and set its clock back. The ruler followed, and forgot how far its groups had come.

## The fix

A leader dates no tick before its partition's clock until the earlier time is vouched for. Heartbeats say whether the timestamps of the intake's senders agree with its time, or are ahead of it. More intakes must have senders that agree than senders that are ahead. If there are no senders at all, the time is believed after 10 minutes, as a step is. Waiting for ever would leave the watermark of an idle node in the future, and its alerts silent.

## The tests

`TestAStartWithAnOldDateDoesNotSendRulesBackInTime` is the case that first showed the bug. It fails with a binary of 18c2b0d, and passes now. `TestAnOldDateSetsPartitionsBackOnlyOnTheWordOfSenders` covers one node and two of three, with each kind of sender.

## What it cost

A node without senders takes 10 minutes to follow a real correction backwards, and its pagers wait for that long. Before cluster version 3, only a node that is alone is protected.

## What failed first

Nothing.

## How it was attacked

With senders that agree, senders that are ahead and none, and with two slow nodes of three.

No second reader has attacked it yet.
