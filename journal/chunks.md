# Decimal chunks against XOR

Date: 2027-01-01. Status: current, but each series' own copy of its timestamps has been replaced, [in the head](shared-timelines.md) and [in blocks](compact-blocks.md).

**Problem.** The aim was two bytes a point on disk, index included and without loss, and decoding fast enough that a panel over
100,000 series is not a decoding benchmark. Prometheus and most others use Gorilla's scheme: changes of step for
times, and each float XORed with the one before. The alternative starts from the fact that most measurements were
decimals before they were floats, turns them back into integers, and bit-packs those.

We built both behind one interface (XOR is `c2daa27`, with `-tags xor`; removed in `8bb48b6`). The data is the simulated
fleet's: two hosts in three have up to 40 ms of jitter, only seven series in sixty are nearly constant, and four use all
53 bits. Times are from `BenchmarkChunks` and `BenchmarkNode -scale 0.0625`, three alternating runs each, on a machine
shared with a load average of 150 to 400. That roughly doubles every time, so trust the ratios.

| | Decimal | XOR |
|---|---|---|
| Bytes a point, in chunks of 20 / 60 / 240 / 480 | 2.52 / 1.84 / 1.60 / 1.56 | 4.08 / 3.58 / 3.40 / 3.37 |
| Decoding a point, chunks of 240, ns | 4.3–5.4 | 17.5–19.8 |
| Encoding one, ns | 34–38 | 16–16.5 |
| A node's files after 70 minutes, labels included, bytes a point | 2.04 | 3.79 |
| Reading a series' last hour in a fleet-wide query, µs | 2.0–4.6 | 7.9–8.7 |
| All of a checkpoint's work, merges included, ns a point | 237–258 | 206–227 |

Decimal won: half the size, and nearly four times as fast to decode, because unpacking has no branch that depends on
the data. It costs twice as much to encode, but encoding is so small a part of a checkpoint that the whole rose by a
tenth. In the one quieter moment we had, it decoded in 3.5 ns. After two simulated days a shard's files held
**1.61 bytes a point**, labels and the index of forgotten series included.

One byte is out of reach on this data, and we stopped trying. By our estimate the jitter alone is 0.4 bytes a point
and the four full-precision series another 0.4. A host's series share their timestamps, but they are hashed to different
partitions, so there is nothing beside a chunk to share them with.

## What makes it lossless

A float is stored as a decimal only if dividing gives back the same bits. The first plan was a list of exceptions for
the rest. What we built is simpler: one more integer column, of how far each float's bits are from its decimal's. It is
all zeros and left out for clean data, a few bits for sums like 0.1 + 0.2, and one patch for a staleness marker.
When many values fit no scale, their bits go through the same integer code. So there is one codec, and no XOR at all.

## Smaller things

- Each column tries up to three predictors. A straight line is the one for timestamps: it pays for jitter once,
  where differences pay for it twice. Chunks of 32 points or fewer try only the first, since they will soon be
  merged: 2.52 bytes a point instead of 2.47.
- The *head*, which has the points since the last checkpoint, does not use chunks. It appends varints, three or four bytes a point, so that no point waits in a raw buffer.
- Zstandard instead of S2 for the label files (`d9b48b0`) saved about three bytes a series, of forty. It went again in `ac8ef91`.
