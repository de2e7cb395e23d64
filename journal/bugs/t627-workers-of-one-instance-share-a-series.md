# T627: with promoted attributes, the workers of one instance share a series

Area: Queries, the UI and the commands

Harm: Wrong answers

**A part of this bug is open.**

## Known issue

With promoted attributes, the workers of one instance share a series for their first points, and for good if they keep to different nodes. Promote `process.pid`, or whatever else tells them apart.

## How it showed

An outside test of clients and connectors found it. Shown: 3 of 3 runs on real processes; the control, with no list of promoted attributes, passed 1 of 1.

A tenant has the `otlp_promote_resource_attributes` of docs/agents.md. Two workers of a pod share a `service.instance.id`, as they do when it comes from the pod's environment, and differ in `process.pid`. (The script sends their exports.) Each counts one request a second.

Every export gets 200 with no warning. `sum(rate(requests[2m]))` is 144, and not 2.

Prometheus would merge them too, and the manual's sentence is about resources without that id. So this is the weakest reading of S16.

## The cause, as the tester gave it

`promote` in internal/intake/decode/otlp_resources.go uses the hash of the lost attributes only if there is no `instance`. T341 is its neighbour.

## The fix, and what is left

A node now [keeps senders apart once it sees them take turns](../senders-that-take-turns.md). That page has the rule, the options and the costs.
For their first points there are two histories. For senders that keep to different nodes a fix is possible, at the series' leader, and is not built.

`TestWorkersThatKeepToTheirOwnNodesShareNoSeries` in `test/cluster` is marked as expected to fail.
