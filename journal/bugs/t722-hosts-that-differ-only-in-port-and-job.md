# T722: hosts under one name that differ only in port and job pass for one host

Area: Late data

Harm: False pages

Cause: Hosts and sites

**This bug is open** for hosts that send just what one machine would.

## Known issue

A cut site pages if its hosts share the name in `instance` and a sender's address, only one of them has a system exporter, and they differ only in port and job. So it does if at most one has, and they differ only in some series' pods. Give each host a `host` label.

## How it showed

It is what is left of [T860](t860-hosts-with-pods-pass-for-one.md). 1a1dfa2e awaited such a site. Its requests have the labels of one host with several exporters, whose death [must page at once](t495-a-host-that-reports-its-pods.md), and that is far more common.

## The fix

Labels had been asked three times for what they do not say. One machine's exporters share an address, so two targets that come from two addresses are two machines. That is not asked if a label names the host or the node, since each of a machine's pods has an address. It needs cluster version 10.

## Two histories

1. One Prometheus scrapes two machines through forwarded ports, as `x:9101` in job `a` and `x:9102` in job `b`. Its uplink is cut, and nothing must page.
2. It runs on the machine `x`, and scrapes two exporters there. The machine dies, and must page.

The requests are the same bytes from the same address. See also [the other assumptions](../the-assumptions-that-are-left.md).

## The tests

`TestAddressesTellHostsOfOneNameFromOneHostsExporters`. `TestHostsOfOneNameBehindOneSenderAreSeveral` is marked.

## The second reader's verdict

An outside test of the fixes to late data read the histories, at 754a05b2:

> Agreed for one sender whose two targets have different kinds of exporter. Two machines that both have, say, node_boot_time_seconds or node_uname_info differ in those, and the pair leaves out the known issue's case of pods.

## What a machine's own metrics add

Ports are now one machine only if [their name is known as a machine's](../one-host-or-many.md), and two ports or pods that both report a system are two. `TestPortsAreOneMachineOnlyIfTheirNameIsKnownAsOnes` failed before. [Three older cases changed](../changed-tests/ports-of-an-unknown-name.md).

The histories still hold if `x:9101` is a node_exporter and `x:9102` a database's. That pages, because it is what nearly every single host sends, and to await it would undo T495.

## A later verdict

A second reader agrees that the histories hold for one system exporter and another exporter under one name. No pair is written for the known issue's case of pods. The fix also gives the second history, as it is written, the wrong answer: on a real node, a lone host with two exporters and no system exporter was awaited when it died, as in 1a1dfa2e, and that late page belongs among the known issues, and not only under a design's cost.

It is now [T1446](t1446-a-lone-host-with-two-exporters-is-awaited.md).
