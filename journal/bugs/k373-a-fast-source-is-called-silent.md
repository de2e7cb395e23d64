# K373: a source that comes back with a fast clock is called silent

Area: Clocks

## How it showed

The only agent of a source came back from a pause with a clock that was an hour fast. The source stayed silent while its requests got `clock_ahead`, so its alerts were withheld, and the notice did not name the clock.

## The cause

A deferred request did not count as heard, and nothing told the partitions why the source was not getting through.

## The fix

[No request is deferred any more](../judging-the-date.md). It gets 400, or else a 503 like any other, whose hold names the clock.

## The tests

`TestAnAgentThatComesBackWithAFastClockIsNotCalledSilent` was the marked test, and passes unchanged. `TestAnAgentWhoseClockJumpsAheadWithholdsNoAlert` has the same agent beside another tenant.
