# L56: rules page for points that a recovery has lost

**This bug is open.** A fix was built, and undone because it lost real pages.

## How it showed

In the first case of [L55](bug-l55-a-recovery-leaves-short-answers.md), a "no data" alert fired for a host that had never missed a point.

## The cause

Rules go by the points that are there, and are not told of a recovery.

## What was tried

Commit f460ee20 had each partition keep the span from its least watermark to the recovery. Rules treated that as a trouble whose points never come: the nodes listed the series with a gap in it, as for an early pass, and the alerts that those could change
neither fired nor resolved until their range and two minutes had passed the gap. Rules with `absent` or `unless` were withheld for the whole span. It passed the first case, and its own tests.

The second checker's story `recover`, with seed 55, then failed with 42 missed pages. Some were due a minute before the loss, and some 45 s after the recovery. By reading, a host that really stops for a while in the span looks just like lost points,
and the faults before the loss had kept the watermark, and so the span's start, far back. With that half undone, the same story and seed held every promise.

## What is left to try

A real absence among lost points cannot be told from them, so any fix loses some pages. A narrower one would begin the span at the kept replica's last tick, let an alert fire if the points that are there prove it,
and leave out a replica that is known to have been up until the others were lost.

## The tests

`TestPointsThatARecoveryLostAreNotTakenForAnAbsence`, a slow test in `test/cluster`, shows it, and is marked as expected to fail.

## How it was attacked

No second reader has attacked it yet.
