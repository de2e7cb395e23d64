# T627: with promoted attributes, the workers of one instance share a series

Area: Queries, the UI and the commands

**Fixed.**

## What was wrong

With promoted attributes, the workers of one instance share a series. It takes plain use.

## How it showed

An outside test of clients and connectors found it. Shown: 3 of 3 runs on real processes; the control, with no list of promoted attributes, passed 1 of 1.

A tenant has the `otlp_promote_resource_attributes` of docs/agents.md. Two workers of a pod share a `service.instance.id`, as they do when it comes from the pod's environment, and differ in `process.pid`. (The script sends their exports.) Each counts one request a second.

Every export gets 200 with no warning. `sum(rate(requests[2m]))` is 144, and not 2.

Prometheus would merge them too, and the manual's sentence is about resources without that id. So this is the weakest reading of S16.

## The cause, as the tester gave it

`promote` in internal/intake/decode/otlp_resources.go uses the hash of the lost attributes only if there is no `instance`. T341 is its neighbour.

## The same mistake elsewhere, and a fix that would end its whole kind

Notice two live resources with one `job` and `instance` and different hashes, and warn as for colliding names. Or always keep `process.pid`.

## What has been tried

Commit 0807bb1d gave one of two senders a label once a node had seen them take turns. That also split series that were right, doubled their sums and paged, so [it was undone](../senders-that-take-turns.md) before any release had it.

## What fixed it

[A series has one writer](../one-writer.md). The leader sees each point's `process.pid`, and for a counter all other attributes that are not promoted, refuses one of the two with `conflicting_senders`, and has answers warn. Nothing is renamed.

`TestWritersThatRunAtOnceAreRefusedAndAnswersWarn` in `internal/intake` and `TestOneOfTwoSendersInTurnsIsRefusedUntilASettingKeepsThemApart` in `test/cluster` show it.
