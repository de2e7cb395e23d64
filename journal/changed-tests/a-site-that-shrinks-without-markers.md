# A site that shrinks without stale markers

`TestASiteThatHasJustShrunkIsAwaited` was the marked test of [A27](../bugs/a27-a-source-counts-as-getting-through-for.md). Of a site's 40 series, 35 ended with stale markers, and 30 s later the other 5 were cut off.

That case is fixed. The test keeps its name, its sizes and its assertion, and has lost its mark. It now runs at cluster version 10, tells the state of each marker as a partition does, and cuts at every 10 s from 0 to 170 s.

The mark went to `TestASiteThatHasJustShrunkWithoutStaleMarkersIsAwaited`. It cuts after 80 s, since series that merely stop count as running for 62 s.

## The second reader's verdict

A reader who did not write the change compared the two, and found the old history among the new ones, with the same assertion. Neither runs the call from the partition to the state, which the test makes by hand.
