# T926: a Datadog rate's interval was cut to whole seconds

Area: Queries, the UI and the commands

An outside test of clients and connectors found it.

## How it showed

A rate of 4 over 2.5 s got 202 and counted 8. One over 0.5 s became a gauge.

## The cause

Datadog's schema has an integer there, and the decoder of JSON converted without a check. **The rule:** a number is used as it was sent, or refused.

## The fix

The fraction is kept. A rate with an interval of under a second therefore moves from a gauge to a series of deltas.

## The test

`TestARateKeepsTheFractionOfItsInterval` in `intake/decode`.
