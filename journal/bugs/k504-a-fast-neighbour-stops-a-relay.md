# K504: a neighbour that was five minutes fast stopped a relay for an hour

Area: Clocks

On a fake clock, one tenant's sender was five minutes fast, and sent eight requests in a row. That passed for a backlog which runs past a slow node. Another tenant's relay had an agent that was a day fast, and got 503 for an hour, although right senders kept pace. Its alerts waited too.

A backlog is now known by [the minutes that it crosses](../judging-the-date.md#the-second-reading), and not by a count of requests. If the cluster hears no right sender at all, such a neighbour still keeps the date in doubt for up to an hour.

`TestANeighbourThatIsSomeMinutesFastStopsNoRelay` is the test.
