# G346: in a graceful restart, the ending process gets its counter back, and the alert on its rate pages

Area: Tenants, strangers and overload

Harm: False pages

Cause: Samples on their way in

**This bug is open.**

## Known issue

If an OTLP process exports a counter once or twice more after a successor with the same labels has begun, their samples mix. A rate then spikes, and can page. Answers are marked. Give each process a `service.instance.id` of its own.

## How it showed

An outside test of 5805f5d4 found it. Both processes counted 1 in 15 s. `orders[5m]` read 5011, 0, 5012, 1, 5013, 2, and the record of `increase(orders[1m])` went from 4 to 13,368. f5a61808 pages too, and marks nothing. On 7f9a1060 the spike is 6,685.

## The cause

- `goesApart`, in `internal/intake/variant/contest.go`, takes only a fall of a counter for a sign of two writers. The old process's return is a rise, so it takes the series over, though its start time shows it to be the earlier one. The living successor is then stored apart.
- A range joins the two halves as an HA pair's, and takes samples from each in turn while they overlap.

No fix has been tried. The first part could go by the start times alone.

## The marked test

`TestACounterDoesNotGoBackToAProcessThatIsEnding`, in `internal/intake`, shows the first part.
