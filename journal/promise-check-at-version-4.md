# The promise check at version 4

[The last check](promise-check-after-the-fixes.md) is being repeated with new seeds. So far it has found [P30](bug-p30-a-replaced-newcomer-was-promoted.md), and seen what is left of [L12](bug-l12-a-node-that-began-alone.md) and [P16](bug-p16-a-lone-tenant-that-reaches-nothing.md).
