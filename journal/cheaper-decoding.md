# Cheaper decoding

Date: 2027-01-08. Status: current, but the pattern of remote write 1.0 [has been replaced](a-target-is-read-once.md).

**Problem.** Decompressing, decoding, hashing and encoding took a fifth of a point's cost in remote write 1, and other formats cost up to twice as much in all. The target for each was 1.3 times remote write 1.

All figures are from a busy virtual machine, where like runs differed by up to a quarter.

## Shortcuts that never judge

Most labels of a series are its target's, and the general code collected, sorted, checked and copied each of them for every point. Each format now has a shortcut for ordinary input. It gives up at anything unusual and leaves the builder untouched,
so every error and limit is still written once. A fuzzer compares each shortcut with the general code.

| Nanoseconds to decode a point, in requests of 60, with warm caches | Before | After | How |
|---|---|---|---|
| Remote write 1 | 225 | 150 to 207 | A run of labels that has the same bytes as in an earlier series is copied whole |
| The same, irregular fleet | 485 | 188 to 253 | and a label of over 127 bytes no longer ends the shortcut |
| Remote write 2 | 300 to 465 | 273 | A symbol is checked once |
| The same, irregular fleet | 679 to 774 | 394 | |
| OTLP | 619 | 327 to 373 | A resource's labels are encoded once |
| Line protocol | 1,071 | 630 to 770 | Lines without escapes pass the library by |
| OTLP in JSON | 5,650 to 6,920 | 1,173 | `jx` reads it straight into protobuf's bytes |

A single figure is one run. Gzip adds 280 to 425 ns to the last three, which we left.

| A whole cluster's cost, over that of remote write 1 | |
|---|---|
| Remote write 2 | 1.0, 1.0 |
| OTLP | 1.1, 1.1 |
| OTLP with gzip | 1.2 |
| OTLP deltas | 1.2 |
| OTLP in JSON | 1.1, 1.3 |
| Line protocol, one field to a line | 1.0, 1.4 |
| One exemplar in 60 points | **1.7** |

That is three nodes at 200,000 points a second, for 5 s a run. Each is set against the mean of the runs of remote write 1 before and after it, which themselves ranged from 3.4 to 5.1 µs a point. So these are rough.
At a higher rate the fixed costs count for less, and the ratios will be worse. Exemplars miss the target, since each request's still make a call and an entry of their own.

## Shedding a request's series

A request kept its decoded series until its answer, in case a leader asked for their labels. Now it keeps only its body, and decodes that again if one does. A checksum of the IDs guards against a decoder that answers differently.

We expected a large gain from decoding into warm memory. Side by side with a build that kept them, it saved **−1%, 4% and 4% of the cores**. What it did save was memory on the irregular fleet, 4 to 14% of a cluster's in four pairs, and it stays for that.
A request with a new series is decoded twice.

## What gained nothing

- **Copying names and values in pieces of 32 bytes** (07adea65), to spare a call for each. Go calls `memmove` for that too: 215 ns against 225.
- **Rows by shape** were not built. They could spare the decoding, the hashing and the leader's lookup, which are now about an eighth of the whole. But only [45% of the irregular fleet's points](irregular-fleet.md) lie in a run that was seen before, and it would take a new format.
