# An import that exits with 0 has each point once

Date: 2027-01-10. Status: current.

**Problem.** Reading other projects' bug reports gave five ways in which `tidemark import` was wrong or stuck, and four of them exited with 0:

| Source | What happened |
|---|---|
| A running Prometheus, into whose folder promtool had backfilled a block | 23 of the log's 90 points |
| Two clusters' Thanos blocks, whose exporter had its own `cluster` label | One series with a rate of 337, for two of 0.067 |
| A Thanos block that had been rewritten, and the old one with its deletion mark | A sum of 8 for 4 |
| A block without `meta.json` | Nothing imported, and the advice to try again |
| A streamed remote read through a proxy that speaks HTTP/1.0 upstream | An answer that broke off between two series looked whole |

## Which points of the log are in a block

The log keeps points for some hours after they were cut into a block, where they may since have been deleted. We read it only from the end of the newest block, as Prometheus does
when it starts. A running Prometheus does not, so a backfilled block hid all that lay before its end. These were considered, by argument alone:

| Option | Why not |
|---|---|
| Read the whole log | Brings back what was deleted in a block |
| A block counts as cut from the log if it has one of the log's points | promtool's backfill of recording rules uses the same timestamps as the live rule |
| Or if it shares a series with the log | Any two servers share `up{job="prometheus"}` |
| Count every doubtful point as left out, and exit with 3 | A false alarm for every server with a short retention |

**Chosen:** pass over a point only if a block has it, deleted or not, or if the server has cut past it and its block has expired or been rewritten. A server cuts on a whole minute, and a block that
was rewritten names its parents. This costs one more reading of the blocks that overlap the log. The oracle is Prometheus's own database on random histories, which now also clean tombstones.

Our first version took a block's period to begin at its `minTime`. A block from another server that began a millisecond after the hour then hid the log's point on the hour, which passed for expired.

## External labels

Thanos lets the external label win, and remote write lets the series' own win. Following Thanos would have been the smallest change, but a bucket that was imported before, or whose servers now
write to Tidemark, would then have had each such series twice. So the names stay. The import looks through the indexes first, and refuses if two series would merge.
`--exported-labels` is the way on. It cannot see a merge with another import's series, so it says when any series hides an external label.

## The end of a stream

Asking for samples and not chunks would do, since a snappy block knows its length, but the source then holds the whole answer in memory, and it may be a production server.
Reading twice and comparing fails if the break repeats itself. A server answers a request's queries in order, so we add a second query for one point that is known to exist, and take its first frame as the
end marker. Finding that point costs one more request, which is dropped after its first series. `export` needs none of this, because a node gives the answer's length.

## What a second tester found

A real Prometheus had blocks from promtool, a log, an out-of-order point and a deletion. Its folder and its remote read each gave all 1,761 points. So did the folder after its tombstones were cleaned, and with a block
that was backfilled into the log's time. A proxy that cut each answer after two frames, or within one, gave exit status 1. Three faults remained ([U312](bugs/u312-an-import-was-short-or-merged.md)):

- **An answer that broke off before its first frame** passed for an empty part: 1,161 points, with exit status 0. It has no point to make an end marker of. We first asked for each such part again, as samples, which know their length. But the second request for each part had already taken `TestAnImportCarriesOn` to 384 reads, where it allows 250, and this made 466. So the marker is now kept from part to part, and vouches for empty ones too. The first is sought in the last two hours. Samples are asked for only while none is known.
- **`--label` merged two series of a log or of a remote read,** since only blocks' indexes were compared. The sink now compares each part's series, whatever their source. It can refuse only when it meets the second.
- **A block of out-of-order points passed for a rewritten one,** since Prometheus gives it an empty parent. Beside a backfilled block that ends on a whole minute, that hid the log's earlier points. One of three runs had 1,520 of 1,763 points, with exit status 0. We could not repeat that with the real server, and its folder was gone. This cause fits the count, and loses such points in a test on Prometheus's database.

Two more are the source's. Prometheus's snapshot lacked the out-of-order point. And where its own external label makes two series alike, its remote read serves both under one name. Overlapping chunks of one name could be refused, but stores that keep replicas may send those too.
