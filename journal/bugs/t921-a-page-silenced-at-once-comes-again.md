# T921: a late page that on-call silences at once pages again when the silence ends

Area: Rules and the pager

An outside test of clients and connectors found it. The fix of [T313](t313-a-later-silence-swallows-a-late-page.md) had caused it, and no release had it.

## How it showed

A breach ended at second 82, in a cut. An Alertmanager with a `group_wait` of 30 s and a `repeat_interval` of a minute paged for it at 118. On-call silenced it 15 s later, until 190, and was paged again at 198.

## The cause

A page counted as heard only from `group_wait` after it was sent. But Alertmanager flushes a new group at once if the alert began more than `group_wait` ago, as a late one did.
Likewise, a page that had been kept once was kept again by any silence during its turn, even if it had just paged.

The rule that was broken: **a page that has been heard is owed nothing.**

## The fix

One walk over Alertmanager's flushes decides both cases: the first is on arrival, and the others are whole intervals later. The first that nothing mutes has told of the page. See [T920](t920-a-fault-loses-a-page-kept-for-a-silence.md) for the rest of the design.

## The cost

Alertmanager does not say when a group is flushed. A page that joins the group of an earlier page is given `group_wait`, as before, and may come twice.
One that joins a group of which the survey knows nothing, and is silenced before that group's next flush, is wrongly taken as heard. That is part of [T712](t712-a-late-page-that-cannot-be-left-firing.md).

## The test

`TestALatePageThatIsSilencedOnceItIsHeardDoesNotComeAgain` and `TestALatePageThatIsSilencedWithinGroupWaitIsNotKept`, in `internal/ruler`.
