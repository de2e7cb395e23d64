# U9: a number panel showed an old value, in green, when the present one was infinite

Area: Queries, the UI and the commands

## How it showed

`errors / successes` had been `+Inf` for 45 minutes. The panel showed 0.01, with a current watermark.

## The cause

Infinities became gaps, since a graph cannot draw them, and the last value skips gaps. JavaScript does not read `+Inf` as a number either, so an instant query lost them too.

## The fix

Numbers, gauges, bars and tables keep infinities, and show them as ∞. If a series has no value at the last step, because it has ended or is NaN, its last value is grey and has "was" before it.

Hiding such a value would have emptied the panels of jobs that run now and then.

## The tests

`TestANumberIsNotAnOlderValue` in `test/e2e` is the first case, in Chromium, with a series that has ended beside it. It failed with the old program.

## What it cost

Nothing.

## What failed first

Nothing.

## How it was attacked

We saw by reading that an infinity would have become a gauge's maximum, and flattened its neighbours. It is left out of that.

A second reader ran the first case again in Chromium. It failed with the earlier pages and passed with these. They read the change, and tried nothing further.
