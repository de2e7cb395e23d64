# E256: refused writes still make tenants, until no tenant can make a series, even after a restart

Area: Tenants, strangers and overload

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** crash or hang (memory past the limit; an overload that outlasts its cause)
- **Takes:** a rare combination: a gateway that puts an ID in `X-Scope-OrgID`, and may write to any tenant
- **Promise:** "New series are refused before memory runs out", and from 95% a node "creates series only for tenants that hold under a 200th" (docs/sharing.md). "One tenant's burst does not slow the others" (docs/guarantees.md).
- **Shown:** 2 of 2 runs. The control passes.

A node of 256 MiB gets 50,000 writes of one sample in 45 s, each for a new name. After some 27,000 it answers 503 `memory`. But each refused write still makes its tenant, and the node grows to 608 MiB.

Then the gateway is mended. Another tenant, which has one series, gets 503 for a second: "tenant shop holds too much of it to create more series". After a restart the node holds 452 MiB, and the answer is the same. Tenants never expire, so an administrator must delete them.

The same 50,000 IDs in a label do no harm.

## The cause

Sure of where, from a heap profile of 67,000 tenants: `catalog.(*state).setTenant` had 279 MB of 709, and `maps.clone` 102. The watermark's sources, the limiter and the scheduler's flows had about 50 each. That is 10 KB a tenant, in no budget. The intake has the catalog make the tenant before it asks for memory, and nothing limits their number. Every node keeps the catalog, so all should fill at once.

## The fix

Clients can make one tenant for each 24 KiB of the smallest member's `--memory`: 10,922 with 256 MiB, and 349,525 with 8 GiB. The catalog's log judges that, so requests that race at several nodes cannot pass it.
A node from 75% also stops after a further 32nd of its memory. A write beyond that gets 503 `memory`, and makes nothing. An administrator, a restore and a standby can still make any tenant. [The design](../room-for-tenants-and-absent-followers.md) has the options.

## The test

`TestClientsThatRaceMakeNoMoreTenantsThanTheSmallestMemberHasRoomFor` in `catalog`, and `TestATightNodeTakesSomeNewTenantsAndNoFloodOfThem` in `budget`. The outside test's script passes.

## What it costs

After such a flood an honest new tenant is refused too, until an administrator creates it or deletes others. An entry of the catalog has the new field `most_tenants`, from cluster version 12.
