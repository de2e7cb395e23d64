# T370: without a majority, a read of several tenants waits for each in turn, and takes 46 seconds

Area: Queries, the UI and the commands

## How it showed

An outside test of 1a1dfa2e found it. Shown: 3 of 3 runs on real processes; the control, which reads one tenant, passed 3 of 3.

1. 64 tenants have 20 series each. `count(x)` over all of them takes about 0.1 s.
2. Two of three nodes are paused, and ten seconds pass.
3. For one tenant, the third node gives the marked answer in 0.7 s.
4. With `X-Scope-OrgID: team0|…|team63` it takes 46 s. Eight tenants took 6.4 s, in one run.

The answer is marked, but it comes after a dashboard's usual timeout of 30 s. That is the view of all teams which an operator opens in an outage.

With one node paused or killed, the same read took about 0.1 s.

## The cause

Each tenant had a whole read of its own, one after another, and each waited 0.7 s for the same silent nodes. **The rule:** one request waits for one outage once.

## The fix

The tenants' reads share a `sharedWaits` (`query/tenants_waits.go`), for each of the four waits in a read:

| Wait | Now |
|---|---|
| The probe, 0.7 s | One probe covers all tenants' partitions. It is made again only if a read finds that a majority has been lost since. |
| The catalog, for a tenant that the node does not know, 0.7 s | The request has asked it once already. |
| The catalog, for a retention | It is not asked again after a failure. |
| A partition that has a majority and that no replica serves, 10 s | Later tenants try each of its replicas once. |

Reading side by side would also have done, but 64 reads would then take their places and their memory at once.

## What it costs

Nothing that we know of. Every tenant's answer still has all that was acknowledged before the request began.

## The test

`TestAReadOfSeveralTenantsWaitsForAnOutageOnlyOnce` in `query` has all four waits.
