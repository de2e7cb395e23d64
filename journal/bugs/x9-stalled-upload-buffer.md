# X9: a stalled upload kept a buffer of 32 MiB, and was charged 16 KiB

Area: Tenants, strangers and overload

## How it showed

A client sent one large body, and then only the headers of another. 130 such uploads were charged 2 MiB, and took a node of 1,024 MiB to 1,147. Another tenant's new series got 503.

## The cause

A body's buffer comes from a pool, by the length that the request announces. The charge followed the bytes that had arrived, and not the buffer.

## The fix

The buffer is charged in full when it is taken. If the tenant has no room for that, the request starts with an empty one, so nobody is refused for the size of a buffer that it did not ask for. Always starting small would have cost every large write its copies.

## The tests

The first case is now the slow test `TestAStalledUploadHoldsOnlyWhatItIsChargedFor`. It fails on the old program, and peaked at 182 MiB on this one.

## What it cost

A tenant's large bodies may fill its share of their pool sooner, since a reused buffer can be several times as large as needed.

## What failed first

Nothing.

## How it was attacked

We read the other two pools. A job and a decompressor are picked only after the body has arrived, and are charged by an estimate from the same size.

A second reader ran the first case again on real processes, and it passed, with a peak of 186 of 1,024 MiB. They tried no other route.
