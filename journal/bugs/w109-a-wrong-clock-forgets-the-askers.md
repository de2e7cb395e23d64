# W109: a leader whose clock was ahead forgot who had asked for namesakes

Area: Rules and the pager

## How it showed

In an attack on [W27's askers](w27-a-renamed-group-resolves-its-successor.md), in simulation. A new leader's clock was an hour ahead. The first question that it answered, about any tenant, removed the askers that its predecessor had noted.
If its catalog lagged too, a successor's page could then overtake a resolution.

## The cause

An asker was dated by the later of the node's clock and the cluster's time, and each new one removes those that are over a minute older.

## The fix

At first an asker was dated by the cluster's time, by which it was also read. Since [W117](w117-a-jump-of-time-forgets-the-askers.md), no date ends an asker, and the leader removes it by its monotonic clock.

## The tests

`TestAClockThatIsAheadMakesNoLeaderForgetWhoHasAskedForNamesakes`, in `internal/ruler`, failed without the first fix. It looks at the rule state, and sends no resolution.

## What it cost

Nothing that we know of.

## How it was attacked

A second reader broke it with a jump of the cluster's own time, which is [W117](w117-a-jump-of-time-forgets-the-askers.md).
