# Huge pages that last

Date: 2027-01-10. Status: current.

**Problem.** The shards' hot tables lie in pages of 8 KiB that [fill huge pages](shared-timelines.md). Yet at full size single prefetch instructions were 3% of all processor time, as if each had to walk the page tables.
`/proc/PID/smaps_rollup` of `BenchmarkNode -scale 1` showed why: 170 MB were in huge pages as the series were created, and **40 MB once snapshots had begun**.

All heads grow at once, so each has a few pages in every frame of 2 MiB, among those of the series tables. A snapshot frees a head. The pool kept one spare page for every 64 in use and gave the rest back, and giving back one page breaks up its frame.
A frame that filled again was left to the kernel's own collapsing, which by default looks at 16 MiB every ten seconds. The benchmark that had shown the gain never looked at this.

| Option | |
|---|---|
| A frame for each head alone | Wastes a megabyte for each shard, which is more than most small nodes' heads |
| Collapse each frame as it fills again | Alone, it copies 2 MiB for every few pages that a snapshot frees |
| Never give pages back | A node that is short of memory takes snapshots in order to get it back |
| **Heads have their own frames, and keep their spare pages while the node has room** | Chosen, with collapsing for the rare frame that is still broken up |

Up to a third of what the heads take may be spare. At 65% of `--memory`, where the node begins to watch its tenants, that goes back within a second, and heads behave as before. The series tables keep their huge pages even then.

| Side by side on a busy machine, one run each | Before | After |
|---|---|---|
| In huge pages, MB | 41 | 231 |
| Resident, MB, after several rounds of snapshots | 645 | 649 |
| Applying; the leader's lookup, ns a point, at `-scale 0.5` | 176; 104 | 161; 97 |
| Of the profile, prefetching and clearing fresh pages, s | 1.54 | 0.67 |

A pair of runs at `-scale 1` showed no gain in applying: 205 and 207 ns. [The later rounds](rows.md#what-each-gains), which include another small change, had applying 2 to 15% quicker in six of six.
The gain is smaller than we expected. These machines are virtual, and their hosts may use small pages underneath.

The index still lies in slices of small pages.
