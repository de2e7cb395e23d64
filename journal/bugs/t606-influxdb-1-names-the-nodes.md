# T606: refusals at InfluxDB 1's `/write` tell the tenant the nodes' ids

Area: Tenants, strangers and overload

**This bug is open.**

## Known issue

Refusals at InfluxDB 1's `/write` tell the tenant the nodes' ids. It takes an ordinary fault.

## How it showed

An outside test of the core under faults found it. Shown: 2 of 2 runs on real processes; the control, at `/api/v2/write`, passed 2 of 2.

With two of three nodes down, `/write` answers `unavailable: partition 3 has not stored the write in time: node 1863fc238c8e1699: node 1863fc238c8e1699 is unreachable`.

## The cause, as the tester gave it

`influx1` in internal/api/writeapi/influx.go uses `err.Error()`, where `influx2` uses `explain(err)`. That also takes out peer addresses, so by reading those can come through too.

## The same mistake elsewhere, and a fix that would end its whole kind

Have `prepareFailure` return the text with the status.

## What has been tried

No fix has been tried yet.

## The test

`TestARefusalOfAnInfluxDB1WriteNamesNoNode` in `test/cluster` shows it.
