# K372: slow nodes reject a backlog that is spread over many of them

Area: Clocks

## How it showed

On a fake clock, 30 nodes were an hour slow, and a load balancer spread a backlog over them that reached back to their time. Of its 260 requests, 37 got 400.

## The cause

Each node [judged a sender by itself](../running-time.md#the-future-ask-the-senders-own-clocks). One that saw a request of its own time, and none of the next ten minutes', took the later ones for a fast agent's behind a relay.

## The fix

An intake [asks the others](../judging-the-date.md) before it rejects a point.

## The tests

`TestABacklogThatIsSpreadOverSlowNodesLosesNoPoint` was the marked test. `TestAnIntakeJudgesTheDateByTheOthersSenders` has real processes.

## What failed first

Nodes that are all suspended, and not restarted, had senders that kept pace a moment ago by their clocks. Each had to see eight of the backlog's requests by itself. In 300 histories, three nodes rejected good points in 109, and ten in all. The intakes now [join what they have seen](../judging-the-date.md#the-second-reading), and `TestABacklogThatRunsPastSuspendedNodesLosesNoPoint` has up to 100 of them.
