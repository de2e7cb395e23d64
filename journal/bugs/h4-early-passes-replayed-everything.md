# H4: every early pass replayed the whole hold

Area: Late data

## How it showed

After six hours of a lost node or a rate limit, each new window cost 2,250 evaluations.

## The cause

A replay could leave its state behind only as far as `Unseen`, which stands still in such a hold.

## The fix

The state now moves on regardless, and remembers from when it lacks the series that had never been seen. Outputs that those could change stay undecided until a replay starts afresh.

## The tests

`TestEarlyPassesCostNoMoreInAnOldHold`. It fails on 18c2b0d, and passes now.
`TestAHostPagesOnTimeAndAtTheSameCostAfterADayAndAWeek` has a host page within 20 s after ten minutes, a day and seven days of a hold. Each new window then cost 37, 28 and 28 evaluations.

## What it cost

An aggregate whose series all arrive during a hold for another reason waits for the next fresh replay: see [H6](h6-caught-up-series-stayed-mute.md).

## What failed first

Nothing.

## How it was attacked

An alert with `keep_firing_for` whose end was uncertain still kept the state from moving on. The state now carries that too, which `TestAnAlertThatLingersDoesNotMakePassesCostMore` checks.

A second reader ran the test that first showed it again, as it was written, and it passes. Beyond that the fix was only read, and nothing was found.
