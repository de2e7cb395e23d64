# Q515: a rule can miss a burst as a late half catches up

Area: Checking the fixes

## Known issue

If one half of a pair is late for so long that rules go on without it, then at the moment that it catches up, a rule can see a burst for up to one scrape interval too little. That can lose a page if the range, less the `for`, is under two scrape intervals plus the rule's own. Graphs are right. Use a longer range.

## How it showed

On a real node, two halves scraped every 4 s, 2 s apart, and one was stuck for 140 s. There was a counter for each second, which rose once. `increase(c[8s]) > 0`, evaluated every 4 s, never fired for the two seconds at which the rule went back to the preferred half. 8159ec6b missed the same two.

## The cause

[Windows meet](../edges-of-a-pair.md) because each moment has one point at which they end and begin, which is found from the stored points. A late half changes those afterwards. At 303 s a rule has only the other half, and its window ends at 289. The preferred half's points at 285, 300 and 315 then arrive. At 318 s the pair looks as if it had always been healthy, so the window begins at 300. Neither has the rise from 289 to 300.

## What could mend it

None of these was built.

- **Wait for the preferred half.** A half that is stuck cannot be told from one that is dead, so a pair would be no better than one server.
- **Give every window the earlier half's edges.** No late point could then move an edge forward. But a healthy pair's rates would mix two clocks, and be neither server's.
- **Remember that the half was late,** with its points or in the rule's state, and have rules count those scrapes as missed. The catching up would then be a takeover like any other. That breaks no other promise, so the bug is not settled. It needs a new stored format.

## The test

`TestARuleLosesNothingOfABurstAsALateHalfCatchesUp` in `internal/query` is marked as failing. Before it fails, it checks that no more than an interval is lost or gained.
