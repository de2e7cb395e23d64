# F4: a node that the load balancer could not reach held nothing

Area: Late data

## How it showed

Packets from the load balancer to one node were lost for 40 s. Requests hung while its heartbeats went on, and 2 of 20 healthy hosts paged.

## The cause

The health checks and writes of all nodes were looked at together.

## The fix

Each intake also watches its own (`ingress/desertion.go`). If they stop together while it is ready, it starts a new epoch, which freezes the watermarks for a horizon. It does so once, since the load balancer soon drops it.

## The tests

`TestAnIntakeNoticesThatTheBalancerHasLostIt`, and `TestANodeThatTheBalancerCannotReachHoldsItsTenants` on a real process, which fails on 18c2b0d. The script that first showed it paged again on 18c2b0d, and pages nobody now.

## What it cost

Taking a running node out of the load balancer delays doubtful alerts by a horizon, as restarting it does. A clean stop does not.

## What failed first

Nothing.

## How it was attacked

Checks alone may stop, or writes alone, or writes long before the checks. None of those counts.

A second reader saw the first test fail without the fix, and found that one sender which bypasses the load balancer hides the sign. That is [F22](f22-a-direct-writer-hides-a-lost-intake.md).
