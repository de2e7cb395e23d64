# G431: a resharding mixes two writers again if their node has yet to hear of them

Area: Tenants, strangers and overload

Harm: Wrong answers

Cause: Samples on their way in

**This bug is open.** It is what the fix of [G224](g224-a-resharding-mixes-two-writers-again.md) has left, and a second reader of that test found it.

## Known issue

If a series with two senders moves in a resharding just as they are first told apart, or while their node is cut off from the catalog and has not heard of that, a rate spikes once more. Answers warn with `rejected:`.

## The cause

An intake asks a series' former partition for its writers only if the catalog has noted that the metric has several.

## What we weighed

Asking for every moved series would cost each OTLP, Influx and Datadog request a call for five minutes, just while a resharding loads the nodes, and a 503 if that is slow. It would still miss a move between the first two switches, when no half exists yet.

## The test

`TestWritersStayApartThroughAReshardingAtANodeThatHasNotHeardOfThem` in `internal/intake` is marked as expected to fail.
