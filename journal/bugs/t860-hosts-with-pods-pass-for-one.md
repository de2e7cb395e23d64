# T860: hosts that share the name in `instance` pass for one, and a cut pages for all

Area: Late data

## How it showed

An outside test of [T316](t316-a-site-whose-hosts-share-an-instance.md)'s fix gave a source six hosts, each with a sender and `node="nN"` on every series, and cut it off for 35 s. All six paged, where 1a1dfa2e awaited them. They shared one `instance` and had a `pod` on some or all series, or were `gateway:9101` to `gateway:9106`.

## The cause

Requests were not compared if they had an instance and a pod, or if their ports differed. Yet neither pod nor port was in a machine's number any more, and `node` counted only within a request.

## The rule, and the fix

Targets are one machine only where the labels say so. In `heartbeat/lookalikes.go`:

- `pod` is a label like any other, unless a label names the host. Hosts that have one on every series, or on `up`, differ by it.
- Without such a label, one job's metric from two ports is two machines', in one request or in two.
- `node` is compared between requests, whatever their metric and job.
- A host's name is doubted if its targets differ in another label that is on all their series, as behind a relay.

Senders' addresses were not used, for the reasons in T316.

## The cost

A lone host is awaited, as in 1a1dfa2e, if only `instance` names it and it scrapes two ports or pods in one job, or sends nothing but a request for each pod. The table grows from 128 KiB to 1 MiB for each node, since it holds more for each machine.

Hosts that differ in nothing but port and job, or in the pods of some series, send what one host with two exporters or pods does. They count as one, where 1a1dfa2e counted targets.

## The test

`TestHostsThatShareTheNameInInstanceAreSeveral`. [One older case changed](../changed-tests/a-request-for-each-pod.md).
