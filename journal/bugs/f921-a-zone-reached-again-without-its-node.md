# F921: a zone that came within reach without its node got less than a retry horizon

Area: Late data

## How it showed

A zone's only node is cut off with its hosts, and its process ends meanwhile. When the link is back, the others learn that it has ended, and the wait for the zone closes. The hosts are still backing off then, and could page.

## The cause

A silence in which a failure was recorded is put down to that failure, and its horizon runs from there. A node's return is such a record, so the usual end of a cut was right. Here the last record was the loss itself. After a cut of 80 s, 10 s of the horizon were left.

## The fix

A wait for lost nodes runs its horizon from the moment that it closes. A killed node that is alone in its zone now holds for the second or so longer that it takes to learn of its end.

`TestAZoneThatIsReachedAgainWithoutItsNodeGetsAWholeHorizon` checks both ends of the wait.
