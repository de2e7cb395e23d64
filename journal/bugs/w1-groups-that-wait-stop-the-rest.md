# W1: groups that waited for another stopped all of the tenant's rules on their node

Area: Rules and the pager

## How it showed

A recording group had `query_offset: 1m`, and 300 groups read it. On three nodes 10 ms apart, with no fault, no window was evaluated in 200 s, and an unrelated alert never paged.

## The cause

A node asked for a tenant's watermark only if the tenant's earliest job was waiting for it. A reader that waits for its recorder is tried again every two seconds, and its window is the earliest. With enough readers one was in the queue at every tick, so the node never asked again, and the recorder that they all waited for never ran.

## The fix

The scheduler now looks past the jobs that are ready, for the earliest that does wait for the watermark. Choosing the job before the retries are put back would have passed the first test. But retries can also be left over from the tick before, when all 32 turns are taken.

That is a second way to starve: the retries have the oldest windows, so they came first in every turn. A job whose backoff has reached its longest now goes behind the windows that have come due.

## The tests

`TestGroupsThatWaitForAnotherStopNoOthers` and `TestGroupsThatKeepWaitingLeaveTurnsForOthers`, in `internal/ruler`. Both failed on the code from before the fix. The case on three real nodes was run again, and the unrelated alert paged.

## What it cost

Each tick walks the ready part of a tenant's heap. A group that has failed five times running waits its turn behind the others.

## What failed first

Nothing.

## How it was attacked

We asked what else keeps a retry in front, and wrote the second test: 384 readers of a recorder whose partition has no leader.

A second reader ran both cases that showed the bug again, one of them on three real nodes, and they passed. Reading the scheduler showed no other way to starve.
