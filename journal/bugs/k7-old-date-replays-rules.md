# K7: one start with an old date made rules evaluate all the time since

Area: Clocks

## How it showed

A single node ran for 15 s with an old date, and then with the right one. After two hours behind, it paged for a breach that had ended before the rule was made. After 20 years behind, a real breach did not page, because the group was catching up from 2007.

## The cause

A partition took any much earlier date for the correction of a wrong one, and set its clock back. The ruler followed, and forgot how far its groups had come.

## The fix

A leader dates no tick before its partition's clock until the earlier time is vouched for. Heartbeats say whether the timestamps of the intake's senders agree with its time, or are ahead of it. More intakes must have senders that agree than senders that are ahead. If there are no senders at all, the time is believed after 10 minutes, as a step is. Waiting for ever would leave the watermark of an idle node in the future, and its alerts silent.

That is not enough when the senders share the wrong clock, as an agent on the same machine does. So a group that is set back by over 15 minutes also remembers where it was. When the clock is as far ahead of it as it went back, it goes on from there, and drops its pending alerts.

## The tests

`TestAStartWithAnOldDateDoesNotSendRulesBackInTime` is the case that first showed the bug. It fails with a binary of 18c2b0d, and passes now. `TestAnOldDateSetsPartitionsBackOnlyOnTheWordOfSenders` covers one node and two of three, with each kind of sender. `TestRulesGoOnFromWhereTheyWereWhenAnOldDateIsSetRight` and the ruler's scenario `old-date` have senders that share the clock, and both failed with only the first half of the fix.

## What it cost

A node without senders takes 10 minutes to follow a real correction backwards, and its pagers wait for that long. A rewind and a group have new fields, from cluster version 3. Before that, only a node that is alone is protected, and only by the first half.

## What failed first

The first half alone, with a sender on the same machine.

## How it was attacked

With senders that agree, senders that are ahead and none, and with two slow nodes of three. By reading: a group that is first made while the partitions follow an old date has nowhere to return to, and catches up from that date. That is [K11](k11-group-made-under-an-old-date.md).

A second reader ran the first cases again, and they passed. A hold after a correction [lost its pages](k20-hold-after-a-correction.md), the wait for senders [stopped the pagers](k21-pagers-wait-after-a-correction.md), and [lines without timestamps](k12-lines-without-timestamps.md) passed for senders that agree. Those and K11 are fixed.
