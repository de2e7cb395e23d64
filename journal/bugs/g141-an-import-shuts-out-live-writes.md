# G141: an import shuts out the tenant's live writes

Area: Tenants, strangers and overload

Harm: Lost data

Cause: Work without a bound

**This bug is open.**

## Known issue

An import shuts out the tenant's live writes. No test shows it yet.

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** other (lost data for senders without a queue)
- **Takes:** plain use, in a tenant whose `max_points_per_second` is under about 2,900. The default of 500,000 is safe
- **Promise:** "Backfill counts too, but leaves half of the burst to live data" (docs/limits.md). An import's samples "delay no alerts, and live writes go first" (S6, L9). A tenant within its limits can write within 10 s (G16).
- **Shown:** 2 of 2 runs. Control (no import): 0 of 1.

A tenant with a limit of 1,000 points a second writes 100 a second, and runs `tidemark import`. For as long as that lasts, half of the live writes get 503 with `max_points_per_second`, for 19 s in a row. Each 503 holds the alerts, and an OpenTelemetry SDK drops an export after 10 s (neither was measured here). The spells grow as the limit falls.

## The cause

Sure. `tenantState.afford` in `internal/intake/limits/limiter.go` asks a backfill for `min(points + burst/2, burst)`, and all its points are then deducted. An import's request is 512 KiB, or about 29,000 points (`requestBytes` in `internal/transfer/cluster.go`), whatever the limit. So it puts the bucket into a debt that live writes must wait out.

## The same mistake elsewhere

By reading, any backfill that is larger than half of the burst, such as the 1 MiB requests of `rules replay --record`.

Fix: keep backfill's debt apart, so that only backfill waits for it.
