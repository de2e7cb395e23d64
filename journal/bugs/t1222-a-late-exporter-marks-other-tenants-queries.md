# T1222: after a true stop, one tenant's late exporter marks other tenants' queries

Area: Clocks

## How it showed

An outside test of the fixes to the clocks found it. No release had it.

All clocks are right. Two tenants each have a live sender, and one also has an exporter of three targets whose points are always 250 or 300 s old. After a stop of three minutes, the other tenant's `up` had the right value but `"complete": false`, to the end of the run.

## The cause

The fix of [A33](a33-a-cluster-that-starts-with-its-clocks.md), in commit ed9b8002, marked queries while most of an intake's senders trailed a leap. It counted over all tenants, and each target with a request of its own was a sender.

## The fix

The rule that was broken: a late sender says nothing against the date. The mark is undone. Marking only the tenant whose senders trail would still have marked the right answers of the exporter's own tenant. `TestALateExporterMarksNoQueryAfterATrueStop` shows it.

## What it cost

A cluster that starts ahead again gives empty, unmarked answers to queries that name no time, as 1a1dfa2e does. That is open as part of A33.
