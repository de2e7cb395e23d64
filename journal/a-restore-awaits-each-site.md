# A restore awaits each site

Date: 2027-01-10. Status: current.

**Problem.** A restored tenant's rules waited until 90 s after its first live write. A second site that was switched over later [paged as dead](bugs/e504-one-sender-ends-the-wait-for-all-after.md). In a cluster that has never failed, that site would be a silent source, and bring one notice.

These were weighed by reading, and only the last was built.

| Option | Verdict |
|---|---|
| Hold the alerts of every series that has not come over, as after a promotion | A standby is seconds old, and a backup a day. Pods that have ended since would hold nearly every tenant for two hours, and so would one dead host |
| Wait for each write token | Sites share tokens, and unused ones would hold their tenants |
| Give the new cluster the old one's sources | Most are named by the address that they wrote to, which has changed |
| Await the sites by name | A site that is known by its address may come from another, and would then be awaited in vain |
| **Count the sites, and wait until as many have been heard** | Chosen. It is one number in the catalog |

`watermark.State.Sites` gives the count in both clusters: each named source, each site whatever address it writes to, and any other address that several hosts write to, with all nodes' own as one. The leader of the tenant's first partition reports when it has enough. A tenant with one site waits as before.

While a site is lacking, the tenant gets `TidemarkSourceSilent`, and alerts on the values of hosts that are back page as usual.

## What it costs

- If a site has been retired since the backup, or the new cluster cannot tell the sites apart, aggregates and alerts on missing data wait for a release, or two hours.
- No alert starts for lack of samples in the windows of the wait. So a host that dies and returns meanwhile is only named in the notice. That time used to be 90 s.
- A site that is new since the backup can stand in for one that is missing.
- A partition's leader saves its documents in the bucket again when such a count changes, once in ten seconds at most. That was not measured.
