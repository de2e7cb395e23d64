# W109: a leader whose clock was ahead forgot who had asked for namesakes

## How it showed

In an attack on [W27's askers](bug-w27-a-renamed-group-resolves-its-successor.md), in simulation. A new leader's clock was an hour ahead. The first question that it answered, about any tenant, removed the askers that its predecessor had noted.
If its catalog lagged too, a successor's page could then overtake a resolution.

## The cause

An asker was dated by the later of the node's clock and the cluster's time, and each new one removes those that are over a minute older.

## The fix

An asker is dated by the cluster's time, by which it is also read. As for delays, the node's clock counts only while the partitions' clocks stand still.

## The tests

`TestAClockThatIsAheadMakesNoLeaderForgetWhoHasAskedForNamesakes`, in `internal/ruler`, fails without the fix. It looks at the rule state, and sends no resolution.

## What it cost

Nothing that we know of.

## How it was attacked

It has had no second reader.
