# Old points while the bucket fails

`tidemark-lab verify` demanded that every write succeed within 10 s while the bucket fails. Since [A1](../bugs/a1-a-second-value-is-acknowledged.md), a point gets 503 if a block that only the bucket has may hold another value for it.
With the fault test's blocks of 2 s, a retry can be that old after one pause of a node. No run has failed for this: we found the conflict by reading.

The check `writes-stalled` now excuses a refusal only if the bucket is failing or has just recovered, the write's first point is over three block durations old, and the node says that it cannot compare the points.
The write must still be taken in the end. Three forged records show that an old point is excused, and that a recent one, or another reason, is not.

## The second reader's verdict

An outside test of the fixes read the change, and did not run it. The old check was not wrong: A1's fix gave up some availability. **The new one is not as strict,** though its excuse is narrow and has tests against it.
