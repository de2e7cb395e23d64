# F26: a lost route with few writes was missed too late

Area: Late data

## How it showed

The test of [F24](f24-slow-tenants-were-missed-too-late.md) failed in 1 of 20 seeds, which was the first of those that CI runs. Sixteen seconds after the load balancer had lost a node, nothing was held, and a watermark passed a point that was on its way.

## The cause

The sign waited until the route's writes were overdue, which goes by their longest recent gaps. Writes meet one node at random, so at a quiet one that takes longer than the lateness. And if they happened to be overdue already when the checks stopped, there was no sign at all.
The sign of [F4](f4-balancer-lost-one-node.md) waits in the same way, so this needs no direct writer.

## The fix

A route whose checks come at least every 3 s is also lost once three of them have failed to come, and no write has come since the first was due (`fellQuiet` in `ingress/routes.go`). Its writes must have been regular, and the last no older than 70 s when the checks stopped.

## The tests

F24's test is unchanged, and passes in 30 seeds. `TestAQuietRouteIsLostWellWithinTheLateness` has 200 runs with a write every 4 s on average. Without the fix, 18 gave no sign, and in 147 more it took 7 s or longer.

## What it cost

Checks that come at random give the sign by chance a little more often, and each such sign delays doubtful alerts by a horizon. A node's checks are like that if only the probes of `--external-url` come through a load balancer that picks nodes at random.
With a check every 1 to 4 s and a write every 4 to 15 s on average, there were 4 to 16 signs in six hours, where there had been 0 to 13. With a write every second there were none.
Slower checks, and those from another address than the writes, still wait for the writes to be overdue. That is part of what is left of [F22](f22-a-direct-writer-hides-a-lost-intake.md).

## What failed first

Nothing.

## How it was attacked

A second reader took the new sign out, and its test failed. A stranger who checks through the load balancer can now give the sign almost at will, which is [H29](h29-a-stranger-checks-through-the-balancer.md).
