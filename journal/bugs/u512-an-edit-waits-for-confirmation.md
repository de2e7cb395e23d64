# U512: a rule that is edited while it waits for confirmation pages late

Area: Rules and the pager

**This bug is open.** It came with [confirmation](../confirmation.md#an-outside-test).

## Known issue

If a rule waits for confirmation and you change its expression or its group's interval, its new pages wait too, also those about hosts whose points have all come. They are up to 90 s late by default, and none is lost.

## The cause

A revision takes over only once the one before has finished its windows, and early passes go on only for rules that the edit has left as they were. That was so in any hold, but a rule now waits whenever a pod with an alert ends without a stale marker.

## The test

`TestARuleThatIsEditedWhileItWaitsPagesOnTime` is marked as expected to fail.
