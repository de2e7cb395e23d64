# Does Harborlight hold through each failure, now that tenants are narrow?

Date: 2027-01-10. Status: current.

**The question, written before the machines were borrowed.** With a zone dark, [dashboards waited for the slowest of 16 nodes](where-the-time-goes-again.md), and their p99 was 413 ms against a target of 200. A small tenant now has one partition, and the checks of a held tenant's panels are cheaper.
Is the target met? And do the brief's three failures, which have never been played at full size, leave neighbours alone? On one machine every node shares the same cores and no network, so it cannot say.
