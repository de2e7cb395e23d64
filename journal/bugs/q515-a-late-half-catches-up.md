# Q515: a rule can miss a burst as a late half catches up

Area: Checking the fixes

## How it showed

On a real node, two halves scraped every 4 s, 2 s apart, and one was stuck for 140 s. There was a counter for each second, which rose once. `increase(c[8s]) > 0`, evaluated every 4 s, never fired for the two seconds at which the rule went back to the preferred half. 8159ec6b missed the same two.

## The cause

[Windows meet](../edges-of-a-pair.md) because each moment has one point at which they end and begin, which is found from the stored points. A late half changes those afterwards. At 303 s a rule has only the other half, and its window ends at 289. The preferred half's points at 285, 300 and 315 then arrive. At 318 s the pair looks as if it had always been healthy, so the window begins at 300. Neither has the rise from 289 to 300.

## The fix

The shard [remembers when a half came behind the watermark](../a-late-half.md), and a rule's window then reaches back to the other half's point.

`TestARuleLosesNothingOfABurstAsALateHalfCatchesUp` has lost its mark. Its shards have no log, so it now tells them that the watermark is at 303 s as the late points come. Its points and assertions are as they were.
