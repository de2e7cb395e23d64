# A5: invalid exemplars, strings and service checks get 2xx and are dropped

Area: Queries, the UI and the commands

A review of the documents of 1a1dfa2e found it among our limits.

## Known issue

Strings beside numbers, and exemplars that are invalid or over 1 KiB, get 2xx and are not stored. Neither is a sample, and Prometheus drops such exemplars too.

## What was done

**The rule:** where a format has room for it, the answer says what was left out.

| Left out | Where that is said |
|---|---|
| Exemplars in OTLP | Now in a partial success that rejects no point, which senders log |
| Exemplars in remote write 2.0 | In the count of exemplars written, as before |
| Exemplars in remote write 1.0 | Nowhere, since its answer has no content |
| Service checks | Now in `warnings` |
| Strings | In the tenant's usage and metadata, as before. InfluxDB's 204 has no body |

## Why the rest is open

There are no two histories here: the node knows what it leaves out. But each format has one status for a whole request, and every other status does more harm.

- On 400, Prometheus and the Collector count all of the request's points as lost, and Telegraf's stock inputs have a string in every flush.
- Datadog's Agent sends service checks unasked. It keeps retrying those that get 404 or 503, which pushes metrics out of its queue, and logs each 400 as an error.

To store strings or service checks would be a new feature. Metadata, usage and history are written in the background, and we have not tried to make a write wait for them.

## The tests

`TestAnExportIsToldOfTheExemplarsThatAreLeftOut` in `test/cluster`. `TestAServiceCheckThatIsAcknowledgedIsStored` shows the rest.

## What ended it

A service check is stored as a gauge of its status since 0.5.0. Strings and invalid exemplars are no points, and the manual says where each is reported. Metadata, usage and alert history are written in the background, as the manual says too.

## Whether it has a fix

Second reader, 2027-01-10. **The verdict stands,** for strings and invalid exemplars. A real Prometheus 3.16.0 answered 204 to a point whose exemplar had 2,000 bytes, stored the point, and dropped the exemplar. It kept a short one.

A string has no value that PromQL could return, so there is no right answer to store. A request with nothing else gets 400. One with numbers too has one status for both: 400 would tell Telegraf that every flush of its stock inputs has failed, though all their points are stored.

`TestAStringThatIsAcknowledgedIsStored` in `test/cluster` is marked as expected to fail.

## A way to fix it

An outside review of f5a61808 overturned that verdict. What follows is not built.

There are no two histories, so this is a choice. Such requests could be refused for tenants that ask, which fails each flush of Telegraf. Or a string could be stored as a label of a gauge, which makes a series of each value. We plan neither. No sample is lost, so the bug no longer counts as lost data.
