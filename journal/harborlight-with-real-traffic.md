# Does Harborlight hold with irregular senders and real rules?

Date: 2027-01-10. Status: current.

**The question, written before the machines were borrowed.** [Both full-size runs](where-the-time-goes-again.md) had regular agents and plain threshold rules. Real fleets have churn, long labels and uneven times, and real rules have joins, burn rates and recordings.
On one machine a 24th of that load overloaded 16 shared cores, so we have no figure for it at all. Does all of it hold on 24 machines, in health and with a zone dark, and where does its time go?
The cost of a request and of a rule both depend on the number of nodes, so a smaller cluster would not answer that.
