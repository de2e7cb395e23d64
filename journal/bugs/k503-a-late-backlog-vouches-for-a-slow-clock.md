# K503: a late backlog vouched for a slow clock, and other senders lost points

Area: Clocks

On a fake clock, nodes were an hour slow, and one sender was waiting with `clock_ahead`. Minutes later a second came back. Its backlog agreed with the nodes in passing, and meanwhile the first got 400.

A backlog that has run past the date [is now remembered](../judging-the-date.md#the-second-reading) for two minutes from when it was last seen. So after a slow clock is corrected, a fast agent's points wait for that long too. A backlog that takes longer than that to reach the nodes' time is still believed, as any sender that shares a slow clock is.

`TestALateBacklogCostsTheSendersThatWaitNoPoint` is the test.
