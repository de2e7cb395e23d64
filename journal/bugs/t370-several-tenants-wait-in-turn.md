# T370: without a majority, a read of several tenants waits for each in turn, and takes 46 seconds

Area: Queries, the UI and the commands

**This bug is open.**

## Known issue

Without a majority, a read of several tenants waits for each in turn, and takes 46 seconds. It takes an ordinary fault. No test shows it yet.

## How it showed

An outside test of 1a1dfa2e found it. Shown: 3 of 3 runs on real processes; the control, which reads one tenant, passed 3 of 3.

1. 64 tenants have 20 series each. `count(x)` over all of them takes about 0.1 s.
2. Two of three nodes are paused, and ten seconds pass.
3. For one tenant, the third node gives the marked answer in 0.7 s.
4. With `X-Scope-OrgID: team0|…|team63` it takes 46 s. Eight tenants took 6.4 s, in one run.

The answer is marked, but it comes after a dashboard's usual timeout of 30 s. That is the view of all teams which an operator opens in an outage.

With one node paused or killed, the same read took about 0.1 s.

## The cause, as the tester gave it

By reading, and it fits the times. `fetchAcrossTenants` in internal/query/tenants.go makes one whole read after another. Each probes its partitions afresh, and waits 0.7 s for the same silent nodes.

## The same mistake elsewhere, and a fix that would end its whole kind

Any wait in a read is multiplied in the same way. By reading, that includes `lookUp` for a tenant that does not exist, and `unservedLimit`.

Probe the partitions of all the tenants once, and give that view to each tenant's read. Or run the reads side by side.

## What has been tried

No fix has been tried yet.
