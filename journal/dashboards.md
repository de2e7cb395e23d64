# Where dashboards live, and whose format they have

Date: 2027-01-01. Status: current.

**Problem.** Teams come with dashboards, and a UI that cannot keep them is only a query box. There are 30,000 teams. Node Exporter Full, which most of them will bring, is 468 kB of JSON.

## Where they are stored

These were compared by argument, and only the last was built.

1. *In the catalog,* beside the rules. It is the least code, and backups and deletion come with it. But every node keeps the whole catalog in memory and on disk. One such dashboard for each tenant
   would be 14 GB on every node as it is exported, and 410 MB even converted and compressed.
2. *In the bucket.* A cluster need not have one, and it offers no compare-and-set that all stores share.
3. *In the tenant's first partition,* as [metric metadata](metadata.md) is. Three nodes hold each dashboard, so the same case costs each of 30 nodes 41 MB. The log decides conflicts, and a backup has the partition anyway.

The limit is 512 KiB for a tenant, compressed. If every tenant used all of it, each of 30 nodes would hold 1.6 GB, and each partition's snapshot would carry 31 MB. That is the weakness of this choice: unchanged dashboards are written again
with every snapshot. They are encoded off the path that applies entries, so they delay no write. If tenants come near their limits, dashboards should become files of the snapshot, which are linked and not copied.

**The version is a hash of the content,** and not a counter. A save whose answer was lost can then be sent again, and is recognised instead of being called a conflict with itself.

**A wrong guess.** Reads first demanded a majority, like every read of ours that has no way to say that it is short. The browser test stalls a partition and expects an "Incomplete" panel, and got no dashboard at all:
the stalled partition was the tenant's first. So a dashboard could not be opened in just the outage that it is for. A read now falls back to one replica after 2.5 seconds, and says that it may be stale. The etag keeps a save from that copy from doing harm.

## Whose format

*Storing the foreign JSON and interpreting it at each view* would lose nothing, but every part of the UI, and the editor above all, would have to know three generations of that format. *Converting once* was chosen.
The model is one short file, and the importer is the only code that knows the other format. Its price is that a better importer does not improve old imports. The importer lists whatever it drops that could change a reading.

| Node Exporter Full, revision 102 | |
|---|---|
| Size as exported, converted, and compressed | 468 kB, 82 kB, 14 kB |
| Panels, rows and variables kept | 125 of 125, 16 of 16, and all but the data source |
| Left out | Two links, 11 queries that were switched off, and hiding a series from the legend alone |
| Panels with data from a real node_exporter | 114. The other 11 need sensors, systemd or scheduler statistics, which the machine lacks. |
| Queries that gave Prometheus's answer, to nine digits | 275 of 275, with the same Prometheus scraping and sending. 32 were empty in both. |

That was one run. Seven other dashboards by the same author, and an early revision of this one, also imported and opened without an error, though only the node exporter's had data. They lose little but second axes, old-style thresholds and one state timeline.
The test in CI has a small dashboard of our own.

## On the page

- A panel runs its queries only while it is on the screen, and a page runs four at a time. A browser opens six connections to a host, and the watermark in the header must not queue behind 275 queries.
- A variable in the address wins even if it is no longer among the options. Otherwise a link to a host that has gone would quietly show another host.
- A list of options that is incomplete or cut short gets the same banner as an answer, since "All" is made from it.
- Panels flow into a grid of 24 columns in order, and have no coordinates. That reproduces Node Exporter Full's layout, makes a phone's layout a matter of CSS, and lets two buttons do for dragging. A layout with deliberate holes closes up.

**What looking found,** after the tests had passed. Colours picked for a dark page vanished on ours, and clamping their lightness made two navy series the same, so lightness is now compressed and chroma stretched.
A stacked series of zeros drew its red line on top of the total, as if swap were full. PromQL's hint that a metric "might not be a counter" filled the footers of 13 panels. In the light theme, pending and firing were two browns.
