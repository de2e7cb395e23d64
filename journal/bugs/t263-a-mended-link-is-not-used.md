# T263: for ten seconds after a link is mended, one paused node marks every answer

Area: Queries, the UI and the commands

## How it showed

An outside test of 1a1dfa2e found it. Shown: 3 of 3 runs on real processes; the control without the trigger passed 3 of 3. The checker in checkers/record3 met it once by chance.

1. On three nodes, the link between two is cut for 15 s. The third relays, as it should.
2. The link is mended.
3. Five seconds later, the third node is paused.

The other two can reach each other. Yet for 2.9 s both mark their answers incomplete. In the checker's run, those with `partial_response=false` got 503.

N23 is alike, but it is about a node that was cut off, and lasts only a second or two from the mending.

## The cause

A relayed peer was tried directly only every 10 s, so the two still talked through the third when it stopped. **The rule:** a fault's effects end when it does.

## The fix

A relayed peer is tried directly every second. That runs beside the check of the relay, and not before it, or a link that is still cut would put off the search for another relay by a second.

Each change of path fails the calls under way. So a link that fails again within 10 s of a return is left alone for 10 s, as before.

Trying the direct way first once the relay falls silent would not have helped: silence takes a second to notice, and a read gives up after 0.7 s.

## What it costs

One dial a second for each cut link. A relay that stalls within about a second of the mending, or within 10 s on a link that flaps, still counts as a second fault at the same time.

## The tests

`TestAMendedLinkIsUsedBeforeItsRelayStalls` in `rpc`. `TestALinkThatFlapsIsNotReturnedToEachTime` guards the other side.
