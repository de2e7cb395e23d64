# Where to keep usage that one can bill from

Date: 2027-01-01. Status: current.

**Problem.** An operator of 30,000 tenants has to bill them. A node's own counters are not by tenant, and start from zero when it restarts. `GET /admin/tenants` gave only what a tenant holds now, in one answer of 16.5 MB.

We weighed four places by arithmetic, for Harborlight's twelve nodes, and built only the last.

| Place | Why not |
|---|---|
| A file on each node, summed when asked | A total drops whenever a node is down, and for good when its disk is lost. |
| The catalog | Every node follows every change. Each report names up to 30,000 tenants, which is about a megabyte of JSON that all twelve would decode and save. |
| Series in a tenant of Tidemark's own | That gives a history for free. But it is 30,000 tenants times twelve nodes times four counters, or 1.4 million series, and the totals would end with the retention. |
| **The tenant's first partition** | Chosen. A node makes at most one small entry for each partition every 30 s, which is 200 entries a second at Harborlight. The partitions' clocks make 512. |

**Counting once.** A report whose answer is lost may have been applied. So it is sent again unchanged, with the same number, and what is counted meanwhile waits for the next. The partition remembers each meter's last number.
A meter's ID is random and new at each start, since a number taken from the clock would lose reports after the clock was set back.

**Never going down.** We first meant to read the totals in the status poll, from whichever node says that it leads. A new leader may not have applied its predecessor's last entries, and Prometheus takes a dip in a counter for a reset,
and then bills the whole total again. So a reading waits for a Raft barrier, and a tenant that can't be read is left out. Each reading first has all nodes report, so a number that anyone has seen is already on a majority's disks.

**Points are counted where they are acknowledged,** and not as the log is applied. The log would be exact even across a crash. But it also holds recording rules' points, and those of requests that were stored in part and then refused,
and counting there would add to the work of three replicas for every batch. The price is that a crash loses up to 30 s of one node's counts, in the tenant's favour.
