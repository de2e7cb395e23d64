# The promise check at version 9

Someone who had written none of the changes of cluster version 9 checked [the promises](../docs/promises.md) with new seeds, and found [F400](bugs/f400-a-site-cut-soon-after-finalizing.md).
