# Does Harborlight hold with a zone dark, now that its first bottlenecks are mended?

Date: 2027-01-10. Status: current.

**The question, written before the machines were borrowed.** [The first run](where-the-time-goes.md) missed its targets with a zone dark, for reasons that 24 nodes on one machine had not shown. Dashboards' checks for gaps now have a budget, whole series page while slow intakes hold everyone,
small panels scan together with their probe, leaders avoid a slow last peer, and plain writes have a lane. Are dashboards now under 200 ms with a zone dark, and what is the next bottleneck?
Those faults showed only on the 24 machines, so it takes them again.
