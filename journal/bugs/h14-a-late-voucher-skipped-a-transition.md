# H14: a series that vouched late made an early pass skip a transition

Area: Late data

## How it showed

A second reader ran the simulation's `abandoning-sender`, which CI does not play, and seed 1 ended with a false resolution. A host had come back just before another sender got stuck.
Its alert went on firing. When the host fell silent again there was no new page, and the end of that second silence resolved the first alert, eleven minutes after its true end.

## The cause

The fix of [H8](h8-new-series-behind-a-waiting-sender.md) lets an absence be decided only once a series with a gap vouches for it. This host had no gap in the hold, so the end of its alert waited,
and the replay's base moved past it. The second gap then made the alert decided for all windows, but only those after the base were replayed.

## The fix

A transition that is not decided now holds back all that follow it, as an uncertain one did already (`certain` in `rules/replay.go`). The next replay from the start commits them in order.

## The tests

`TestAnEndThatHadToWaitIsNotSkipped` fails without the fix with a missed page, and passes with it. Seed 1 of `abandoning-sender` now has no false or missed page.

## What it cost

That second page waits for the next replay from the start: a minute, or a twentieth of the hold's length if that is more. The first alert is still firing meanwhile.

## What failed first

The test first used an `offset`, and passed without the fix.

## How it was attacked

Only by reading: every other reason for an output to be undecided is kept in the base, and cannot go away between two replays from the start.

A second reader played the test's story with two further gaps, and with three, each with the hold and without. The alert fired and resolved at the same windows either way.
Another seed of `abandoning-sender` did not finish in the time that the reader had.
