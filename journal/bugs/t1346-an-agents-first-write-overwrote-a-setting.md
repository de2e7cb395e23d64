# T1346: a Datadog Agent's first write overwrote an acknowledged lateness

Area: Queries, the UI and the commands

An outside test of the operator's tools found it. 1a1dfa2e has it too.

## How it showed

`lateness_seconds=120` was set within about a millisecond of a tenant's first Datadog write. It got 200, and was then 45, in 27 and 23 of 400 tries.

## The cause

The intake read which settings were not the tenant's own, and then changed those without a condition. **The rule:** an acknowledged change of a setting stays.

## The fix

The catalog's change `allow_for` carries what the sender needs, and which settings that raises is decided as it is applied. It does nothing to a later tenant of the same name.

Having each change of these settings void all changes under way would need no new format. But changes of many tenants at once would then void each other.

The other change that a node makes of its own accord is the balancer's, of `partitions`. Applying that already refuses to narrow a tenant.

## What it costs

It needs cluster version 10, so the race remains until an upgrade is finalized.

## The test

`TestAnAgentsFirstWriteUndoesNoAcknowledgedSetting` in `cluster/catalog`.
