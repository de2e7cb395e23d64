# A target's times and labels, once in a block

**Problem.** An hour's block took 2.07 bytes a point, of which the values were 1.1. Most of the rest was said thirty times over: each series of a host had its own copy of the host's jittered timestamps and of its labels. The aim was 1.4.

A block goes by metric, so that a panel reads few pages. A host's series therefore lie far apart, and no page compressor can see that they agree. We kept that order, and let a row *refer* to another. The rows that are referred to go by serial number, as the series of one metric do, so a query passes through them once. [The format](../docs/formats/block.md#compact-blocks) has the bytes.
