# T606: refusals at InfluxDB 1's `/write` tell the tenant the nodes' ids

Area: Tenants, strangers and overload

## How it showed

An outside test of the core under faults found it. Shown: 2 of 2 runs on real processes; the control, at `/api/v2/write`, passed 2 of 2.

With two of three nodes down, `/write` answers `unavailable: partition 3 has not stored the write in time: node 1863fc238c8e1699: node 1863fc238c8e1699 is unreachable`.

## The cause

This one handler sent the error as it was. **The rule:** what a sender is told passes through `explain`, which takes out the nodes' ids and addresses.

## The fix

It now does. We read the other handlers of writes, and they did already.

## The test

`TestARefusalOfAnInfluxDB1WriteNamesNoNode` in `test/cluster`.
