# A68: a page took 298 s after a node was killed for 40 s

Area: Late data

**This is a lead:** it did not show again.

## What was seen

A page took 298 s after a node was killed for 40 s.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

## What has been tried

One run of 2cd29d4a killed a node for 40 s, with 250,000 series on four cores that simulations and two more clusters kept busy. All 73 pages came, the slowest after 120 s.

A page took 351 s in one of the runs for [A17](a17-false-pages-on-a-starved-host.md#how-it-was-brought-back), whose points were themselves minutes late. So 298 s would fit nodes that were short of processor time.
