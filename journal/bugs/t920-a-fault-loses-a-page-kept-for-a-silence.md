# T920: a fault loses the late page that is kept for a silence

Area: Rules and the pager

An outside test of clients and connectors found it. It was a hole in the fix of [T313](t313-a-later-silence-swallows-a-late-page.md).

## How it showed

A breach from second 42 to 56 arrived at 85, in a silence from 80 to 200, and was left firing. Alertmanager was down from 120 to 195, and the page was resolved unheard. So it was if the node restarted at 200, before the next flush.

## The cause

That a page waited, or was having its turn, was a state in the leader's memory. It lapsed a minute after the last survey that worked, and a new leader never entered it.

The rule that was broken: **a failure to look is no evidence that a page was heard.**

## The fix

This place had broken several times, so the states are gone. A survey works out one time for each page: the end of the mutes that hid it, plus a turn. Expired silences give a new leader the same time, and a survey that fails changes nothing.
If Alertmanager has restarted, the turn counts from the next repeat. After a failed post, a late resolution waits for a new survey, which learns of that restart.

Keeping the page until a survey succeeds was rejected: a status that stayed hidden would leave it firing, unmuted, for days. Putting the state in the log would have needed a new format for what the silences already say.

## The cost

A late resolution waits up to 4 s after a failed post. If a silence is ended early while no survey works, the page fires until its planned end.
An inhibition or a time interval is taken to last for 15 minutes beyond the last survey. A resolved source leaves no trace, so a new leader cannot work out the turn after an inhibition. Those losses are part of [T712](t712-a-late-page-that-cannot-be-left-firing.md).

## The test

`TestAPageThatIsKeptForASilenceOutlastsAFault`, in `internal/ruler`.
