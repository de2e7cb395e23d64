# K10: a single node whose clock is slow, but not behind its logs, rejects good points

**This bug is open.** It is what [K2's fix](bug-k2-good-points-rejected.md) leaves.

## How it shows

A single node, or a whole cluster, has a clock that is over 10 minutes slow, and has never run with a later date. That happens at a first start, or when the clock stood still while the machine was off. Every point gets 400, "too far in the future", and senders drop it.

## The cause

Nothing contradicts the clock except the senders, and the node sees just what a sender with a fast clock would show it.

## The test

`TestANodeAloneWhoseClockHasAlwaysBeenSlowRejectsNoGoodPoint`.

## What is planned

Nothing has been tried. The intake could answer 503 until some sender has agreed with its time. But then the first sender of a new node, if it used the wrong unit for its timestamps, would retry for ever instead of being told. Counting only senders that are ahead by a plausible amount, and several of them, may do.
