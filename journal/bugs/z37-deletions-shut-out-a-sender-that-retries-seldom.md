# Z37: a stream of deletions shut out a far sender that retries seldom

Area: Old copies of the catalog, and late calls

This is [Z34](z34-a-stream-of-deletions-shuts-out-a-slow-write.md) by another road, and no release had it. Nothing was lost, but the sender was stuck for as long as the deletions went on.

## How it showed

On a fake clock, writes took 600 ms to reach their leader while their tenant deleted the same metric again and again. A sender that paused for 30 s after each answer got 503 five times of five. With pauses of up to 15 s, each retry got through.
The OpenTelemetry Collector's pauses grow to 30 s and Telegraf's to a minute, whatever `Retry-After` says.

## The cause

After a refusal, the tenant's deletions waited longer for only 9 to 27 s. Each retry came after that, and met the short wait again.

## The fix

A leader remembers 64 writes of a tenant that it has refused so, each by the timestamp of its oldest point. Half of those are the latest, and the others stay for ten minutes. If it refuses one again, the time between is its sender's pause. The longer wait then lasts for three such pauses, and at most half an hour.
To take two writes for one only makes deletions slower. The rule for refusing is as it was.

We did not simply make each longer wait last for minutes. One write at a paused node would then slow its tenant's deletions for all that time.

## The tests

`TestAStreamOfDeletionsShutsOutNoFarSenderThatRetriesSeldom` in `internal/intake` fails without the fix. `TestDeletionsWaitForASendersPauseOnlyOnceItsRetryHasBeenRefused` in `internal/partition` guards that different writes lengthen nothing, and that the wait ends.
`TestDeletionsWaitForThePauseOfMoreSendersThanAreRemembered` has 1,000 senders, and fails if only the latest are remembered.

## What it cost

Such a sender gets through at its third try. Its tenant's deletions take from 3 to 9 s for three of its pauses. A replica that has led keeps a few KiB for each tenant that has had such refusals, until the tenant is deleted or the replica closes.

## What failed first

At first a leader remembered the last 64. If more senders than that were refused at once, and retried in the same order, each pushed out the next, and no retry was ever recognised.

## How it was attacked

A second reader found that, on a fake clock, and mended it. The list stayed within its bound through 4,000 refusals.
A third reader read that change. If the older half is full of writes that never come again, over 32 senders that retry in turn go unrecognised until it has aged, which takes ten minutes. They are refused meanwhile, and nothing is lost.

The rest they only read. Only a tenant that has deleted series gets a list, and a refusal walks no other tenant's. The longer wait holds no lock, and the places for deletions are counted for each tenant. So a sender can slow only its own tenant's deletions, to 9 s each, until half an hour after its last refusal.
Senders that share a timestamp can make a pause look too short, but that never shortens a wait that has begun.
