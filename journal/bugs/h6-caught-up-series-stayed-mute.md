# H6: a series that had caught up stayed mute

Area: Late data

## How it showed

Three hours into a hold, a second sender was refused for five minutes. Once it had delivered everything, its next page took 200 s.

## The cause

A replay looks again at the series that lagged only 20 times in the length of the hold.

## The fix

When a trouble has ended, it looks every 30 s for six minutes.

## The tests

`TestASeriesThatHasCaughtUpPagesOnTimeInALongHold` in the simulation. It fails on 18c2b0d, and passes now.

## What it cost

Each such look replays the whole hold, so a tenant whose senders fail one after another in a long hold costs more.

## What failed first

Nothing.

## How it was attacked

The test does it to three senders in turn.

A second reader ran the test that first showed it again, as it was written, and it passes. Beyond that the fix was only read, and nothing was found.
