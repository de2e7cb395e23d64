# T722: hosts under one name that differ only in port and job pass for one host

Area: Late data

Harm: False pages

**This bug is open.**

## Known issue

A cut site pages if its hosts share the name in `instance`, and differ only in port and job or in some series' pods. Give each host a `host` label. No test shows it yet.

## How it showed

It is what is left of [T860](t860-hosts-with-pods-pass-for-one.md). 1a1dfa2e awaited such a site. Its requests have the labels of one host with several exporters, whose death [must page at once](t495-a-host-that-reports-its-pods.md), and that is far more common. The senders' addresses could tell the two apart, which has not been tried.
