# E535: a killed zone withholds the pages of dead hosts

Area: Late data

Harm: Lost pages

Cause: Hosts and sites

**This bug is open.**

## Known issue

A killed zone withholds the pages of dead hosts. No test shows it yet.

## How it showed

An outside test of f5a61808 met it, in a run of all of Harborlight.

A zone's processes were killed. Their ports refused connections, and the load balancer was well. Pages about dead hosts that were due from 90 s before that to 50 s after, and one due 170 s after, were withheld for the nine minutes that it stayed down. Some tenants' windows stood still for all that time. `docs/watermark.md` waives that wait for one node that is known to have exited, but not for a zone. This is A47, with evidence that it ignores. The run ended 45 s before the wait would have.
