# T801: an ended page that is left firing through a silence inhibits live alerts

Area: Rules and the pager

An outside test of the fix of [T313](t313-a-later-silence-swallows-a-late-page.md) found it. That fix had caused it, and no release had it.

## How it showed

At an outside Alertmanager, critical alerts inhibit warnings. A critical one fired from second 34 to 45, in a cut from 30 to 60. It alone was silenced from 55 to 150. A punctual warning fired from 101 to 130, and paged at 166 instead of 106.

## The cause

The critical page was left firing until its silence was over, and a silenced alert still inhibits. That broke the rule of [T800](t800-a-muted-route-blocks-the-next-page.md).

## The fix

A page that matches the source of an inhibition rule is not kept for its own mute.

Keeping it until a target shows up is not enough. The target may miss a flush before a survey sees it, and no survey sees the alerts of other programs.

## The cost

This undoes a part of the earlier fix. A late source that arrives in a mute may page nobody: see [T712](t712-a-late-page-that-cannot-be-left-firing.md).

## The test

`TestALatePageThatIsSilencedInhibitsNoLaterAlert`, in `internal/ruler`.
