# T1201: a tenant's queries wait because a neighbour is at its limit

Area: Tenants, strangers and overload

## How it showed

An outside test of the fixes to teams' controls gave the tenants a and b two permits each, overloaded b, and had four panels read `a|b`. A small query of a's then waited up to 5 s or got 422. It had 13 answers in 20 s, against 195 with b idle. No release had it.

## The cause

Since the fix of [F1120](f1120-a-team-passed-its-ceilings.md), a read of `a|b` held a's permit while it waited for b's. **One tenant's load must not set how long another's permit is held.**

## The fix

Reads of the same existing tenants have a queue of their own, with the least of their limits. They hold a tenant's permit only to fetch its points.

One queue for each strictest tenant was rejected, since `a|c` would wait for b. So was giving the permit back for each fetch: a read that has the reserve could then wait for a permit whose holder waits for the reserve. Neither was built.

## The cost

Part of F1120 is open again: each set of tenants has the limit to itself.

## The test

`TestAReadThatWaitsForOneTenantHoldsUpNoOther`, in `internal/query`.
