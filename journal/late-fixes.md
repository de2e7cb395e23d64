# Races and limits, mended late

Most of these were known, and some were stated in the documents as limits. Each has a test that failed before its fix.

**A wrong date.** When a lone node's date was set back, the partitions' clocks followed, but nothing above them did. In the scenario `wrong-date` a new group paged at once for data that was not due, and the old groups
waited an hour for their next window and missed a real breach. A window that was evaluated is always behind its own partition's clock, so one that is ahead of it is proof, and needs no comparison of wall clocks. The leader then
logs a Rewind. The scheduler forgets what it had learnt whenever a replica's clock goes back. A real node was taken 5 minutes ahead and back, and paged for the next breach and for nothing else.

That experiment found another bug. At 15 minutes ahead, the senders that agreed with the new time were rejected as too far in the future, so they could not vote for it, and lost their points for the ten minutes of the trial. The limit now
goes by the later of the two clocks.

**A page that arrives after its resolution.** Prometheus repeats every resolution for 15 minutes. Here a deleted group's alerts are resolved too, and a repeat would end the same alert in the group to which its rule has moved. So only
pages in doubt are repeated: those from before a change of leader, and those of a request that timed out.

**A change of the catalog that arrives twice.** Remembering the IDs of changes needs a bound, and comparing versions for each object needs tombstones. One number does it: after an unknown outcome, a node's next change raises a fence,
and whatever was sent before the fence is void. Other nodes' changes that cross it cost one more round trip.

**Recording rules at `max_series`.** Failing the whole rule would leave a gap in its old series, and a gap pages. Only the new series are left out, and the rule shows an error.

**A damaged only copy.** One bad page failed a node's whole call, so after ten seconds all the tenant's partitions were named missing. The node now refuses that partition alone, and says why.

**Idle connections at a clean stop.** Go closes them as soon as keep-alives are switched off, which was three seconds before heartbeats stop. A sender that was just reusing one was turned away unseen. Answers now tell the client to close.
