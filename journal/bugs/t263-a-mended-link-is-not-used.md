# T263: for ten seconds after a link is mended, one paused node marks every answer

Area: Queries, the UI and the commands

**This bug is open.**

## Known issue

For ten seconds after a link is mended, one paused node marks every answer. It takes a rare combination: two ordinary faults, one soon after the other. No test shows it yet.

## How it showed

An outside test of 1a1dfa2e found it. Shown: 3 of 3 runs on real processes; the control without the trigger passed 3 of 3. The checker in checkers/record3 met it once by chance.

1. On three nodes, the link between two is cut for 15 s. The third relays, as it should.
2. The link is mended.
3. Five seconds later, the third node is paused.

The other two can reach each other. Yet for 2.9 s both mark their answers incomplete. In the checker's run, those with `partial_response=false` got 503.

N23 is alike, but it is about a node that was cut off, and lasts only a second or two from the mending.

## The cause, as the tester gave it

By reading. `watchPaths` in internal/rpc/path.go tries a relayed peer directly only every `returnAfter`, which is 10 s. So the two still talk through the third when it stops.

`findPath` then waits for a ping through the relay, and looks for another relay, before it tries the direct way. A read gives up after 0.7 s.

## The same mistake elsewhere, and a fix that would end its whole kind

By reading, writes and heartbeats between the two stall for as long.

Try a relayed peer directly every second, and first of all when its relay falls silent. A read that used its 10 s before it marks an answer would end this, C5 and N23 together.

## What has been tried

No fix has been tried yet.
