# The test of a halted replica has a larger log

The marked test of [A44](../bugs/a44-a-panic-in-applying-the-log.md) had a write-ahead log of 256 KiB. With the fix it has one of 16 MiB, power cuts, and a read of every entry.

## The second reader's verdict

An outside test of the fixes to overload found it as strict. It turns the log over 1.6 times, where it did 4.7, but halts a far larger one. The reader also ran the old test without its mark, and the new sizes with the old number of writes. Both pass.
