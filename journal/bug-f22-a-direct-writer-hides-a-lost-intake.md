# F22: a direct writer hides that the load balancer has lost a node

**This bug is still open.**

## How it showed

A second reader of [F4](bug-f4-balancer-lost-one-node.md) stopped an intake's health checks together with four of its five tenants. The fifth went on writing, as one does that bypasses the load balancer, and the intake saw no sign.
Requests that hang on their way to that node can then page, as they did in F4. We saw it in the intake's evidence, and did not play it through to a page.

## The cause

An intake counts all its tenants as one for this sign, since it sees too little of each.

## What was tried

Nothing yet, for lack of time. The intake could also follow each tenant, and take three that stop with the checks for the sign, as the observers do. That would not cover a tenant that writes both ways.

## The test

`TestADirectWriterDoesNotHideThatTheBalancerHasLostAnIntake` is marked as failing.
