# T721: a gateway that falls behind pages until three tenants show its queue

Area: Late data

Harm: False pages

**This bug is open.**

## Known issue

A sparse gateway whose own link becomes slow can page falsely before a node has seen three of its tenants fall behind. No test shows it yet.

## How it showed

The first simulated story of [T291's fix](../queues-in-front.md#what-is-left) failed in two seeds of three. The test that was kept has twice its rate of requests, and passes.
We had taken this for a limit, and a second reader showed that it is a threshold. A lower one would let fewer tenants hold their neighbours' pages.
