# F3: `--external-url` switched off the sign that most tenants have stopped

Area: Late data

## How it showed

The senders' way to the load balancer was cut for 60 s, while the nodes kept theirs. That gave 268 false pages and 26 missed. Without `--external-url` there were none.

## The cause

A probe that succeeded overruled every other sign, though it takes the nodes' way and not the senders'.

## The fix

When probes succeed, the observers go on to ask whether most tenants stopped at one moment.

## The tests

`TestACutUplinkPagesNobody` in the simulation. It fails on 18c2b0d, and passes now.

## What it cost

If three or more tenants, and two thirds of all, really do die at one moment, their alerts about missing data wait until they are released. The two cases look alike, and `TidemarkAlertsDelayed` pages for both.

## What failed first

One case of `TestSignsOfAnOutage` demanded the old behaviour, and [was changed](../changed-fault-tests.md#waits-that-end-on-evidence).

## How it was attacked

`TestASignEndsIfNoTenantStoppedWithIt` tries five harmless events, none of which may leave a sign for good.

A second reader stopped three tenants together on real nodes. A fourth, which began to write 20 s later, was held too, since the first ten minutes spare nobody, and a release brought its page at once.
What came after such a sign was wrong: see [H12](h12-old-sign-cut-an-outage-short.md).
