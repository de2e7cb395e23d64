# W37: the readers of a crashed recording rule blamed `max_series`

Area: Rules and the pager

## How it showed

An alert that read a recording rule which had crashed, or had needed a lost block, showed an error that began with `max_series` and spoke of making room. The tenant had plenty.

## The cause

Gaps were made for series that are left out, and their one error was kept when they got other causes.

## The fix

Only a gap in whose latest window series were left out gives that error. Any other says that the output has a gap, and names the three possible causes. The error of the rule at its root says which it is.

## The tests

The scenario `crashes-beside` in `ruler` is the first case, and expected the old words until now. `TestTheHoleOfARecorderThatIsSetAsidePagesNobody` checks the new ones too.

## What it cost

A reader that is two rules away from series that were left out may get the vaguer error. No format changed.

## What failed first

Nothing.

## How it was attacked

A second reader undid the fix, and saw `TestTheHoleOfARecorderThatIsSetAsidePagesNobody` fail. They gave one recorder a crash, left-out series and a crash again within five minutes, with readers one and two rules away. Each error named the cause of the moment, so nothing was found. This was in the simulated world of `ruler`.
