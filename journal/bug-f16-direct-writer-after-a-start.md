# F16: one direct writer hides an outage of the load balancer after a restart of the cluster

**This bug is open.**

## How it shows

The nodes are back before their load balancer, and one tenant writes straight to a node. The wait ends a horizon after that first write, and the other tenants page. This is what the fix of [F1](bug-f1-balancer-after-a-restart.md) leaves.

## The cause

Probes that have never succeeded in this process, beside writes that do arrive, look just like a wrong `--external-url`.

## The test

`TestOneDirectWriterDoesNotHideAnOutageAfterAStart`.

## What was tried

Nothing yet. The nodes would have to remember across a restart that this address has answered, on disk or in the catalog.
