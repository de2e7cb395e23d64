# T514: the UI names wrong causes for a wait

Area: Queries, the UI and the commands

**This bug is open.**

## Known issue

In the UI, the UI names wrong causes for a wait. No test shows it yet.

## How it showed

An outside test of the UI in Chromium found it.

- Steps: Pause one node, and open Alerts and Cluster as an administrator
- Expected: That node, and what to do
- Got: Alerts says to check "the named node" and names none. It also says "The load balancer was down", and later "Raise the limit that refuses the named sender", though neither was so. Cluster shows `load_balancer`, and "And 1 more cause" does not open

## What has been tried

No fix has been tried yet.
