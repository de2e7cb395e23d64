# K372: slow nodes reject a backlog that is spread over many of them

Area: Clocks

## Known issue

If all nodes' clocks are over 10 minutes behind, and a load balancer spreads a backlog that reaches back to their time over about ten nodes or more, good points can get 400. Their sender then drops them. Set the clocks right before senders return.

## The cause

Each node [judges a sender by itself](../running-time.md#the-future-ask-the-senders-own-clocks). One that sees a request of its own time, and none of the next ten minutes', takes the later ones for a fast agent's behind a relay.

## Why it is not fixed

The nodes together have seen every request, so this is no limit. A node would have to ask the other intakes for what they know of the sender before it rejects a point, and answer 503 if one cannot say.

## The tests

`TestABacklogThatIsSpreadOverSlowNodesLosesNoPoint` is marked as failing. Its first history, with 30 nodes that are an hour slow, has 37 of 260 requests rejected.
