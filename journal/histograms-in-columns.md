# Native histograms in columns

Date: 2027-01-08. Status: current.

## The problem

A quantile of 9,768 native histograms took seconds, because Prometheus's function copied, subtracted and compacted a whole histogram for each series and step. The aim was 200 ms.
Two queries that Prometheus answers were refused for memory: a sum of `histogram_count(rate(...))`, and `count by (job)` of all series. Both sent every point to the engine as soon as they met a histogram.

## The design

- A series is decoded into a column of floats for each bucket. It is reset wherever any column falls, and every column is stretched by the count's factor. So the windows and factors are found once, and each bucket is [the vector loops](vector-kernels.md) of a float's rate.
- Buckets may come and go. A change of schema or bounds, a gauge, a negative count or a bucket inside the zero bucket leaves the series to Prometheus's function, as before. So does a step at which a pair changes halves.
- `histogram_count`, `histogram_sum` and `histogram_avg` are done on the nodes. A pipeline that only counts series, or asks for their times, takes a histogram as any other point.
- A quantile of the sum is taken from its rows, on several cores, and not by encoding each step's histogram for the engine.

The invariant is that columns give the bits of Prometheus's `rate`. `TestColumnsGiveTheBitsOfPrometheussRate` checks that on random histories, with pairs among them.
One difference from floats is easy to miss: if a reset follows a window's first histogram, Prometheus leaves that histogram out, where it subtracts a float and adds it again. The last bits differ.

Our first version applied `histogram_count` before the mask that divides steps near a resharding. The pair oracle failed at once, with two series of the same labels.

## What was not done

The stored form is unchanged: each point is a string of varints, and a chunk compresses their differences with S2. Decompressing is now 18% of the quantile, and decoding 21%, though AVX-512 reads 16 varints at once. That took their share from 12% to 7%.
Columns on disk would remove most of both, and would let a count be read almost without its buckets. They need a new format, and a way for every reader that wants whole points to rebuild them.

## Results

The runs alternated between `3650af9d` and `87b0685a`, on three cores of an AMD EPYC machine so busy that one program's runs differ by up to twice. Queries used two of the cores. The later commit also has a new head and coordinator.

| A quantile of 9,768 histograms, ms | Before | After |
|---|---|---|
| Time | 5,668, 6,026, 6,552 | 985, 826, 974 |
| Processor time | 11,146, 11,770, 12,929 | 1,894, 1,627, 1,926 |

That is 6.5 times, where the aim was 21. The two refused queries are answered on a node of 8 GiB, in 536 and 809 ms.
