# A refusal must bring the data back

Date: 2027-01-01. Status: current.

**Problem.** Under overload, or at a tenant's limit, a write has to be refused. That loses nothing only if the sender tries again, and whether it does depends on the status.
We read the source of four senders before choosing one.

| Sender | Drops its data on | Longest silence after an error |
|---|---|---|
| Prometheus | Everything but 5xx. By default that includes 429. | 5 s |
| vmagent | 400, 409 and 415 | 66 s |
| OpenTelemetry Collector | Everything but 429, 502, 503 and 504. That includes 500. | 45 s |
| Telegraf's InfluxDB output | 4xx, but for 401, 403, 413 and 429 | about 70 s |

The last column is worked out from their default backoffs, and was not measured.

## Always 503

The natural status for a limit is 429, and a stock Prometheus throws that batch away. The natural one for an internal failure is 500, and the Collector throws that away. Only 502, 503 and 504 are retried by all four.
So whatever might succeed later gets **503**, with `Retry-After` and a body that names the reason. A 4xx is kept for what can never succeed.

The default retry horizon of 90 s, for which [a refusal holds the watermark](late-data.md), is a little more than the longest in the last column.

Several smaller decisions follow from this one.

- **A request is refused whole**, even if most of it was stored. A sender can't resend a part, so [storing a point twice must be harmless](repeated-points.md).
- **Limits are decided before the log** ([how](limits.md)), because after the acknowledgement there is no way to refuse.
- **A token that a node cannot look up gets 503**, not 401, since it may only be new.
- **The 503 must come in time.** It once took 10.01 s, just after a sender with the common timeout of 10 s had hung up. A write now waits 8 s.

## The price

A tenant that stays over `max_series` is refused again and again. Its senders fall behind, and its alerts wait with them. That is right if the data matters, and wrong if it is a bad deploy's junk.
Only the tenant can know, so it may set `over_series_limit` to `reject`. New series then get 400 and are lost, and everything else goes on.

Retries are also a load of their own: [refusing a small request costs most of what storing it does](overload.md).
