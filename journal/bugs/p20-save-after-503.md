# P20: a save that got 503 replaced a later one that got 200

Area: Old copies of the catalog, and late calls

## How it showed

A majority was paused. One save of a dashboard timed out, and a second through the same node got 200 as the majority woke. A read then had the first.

## The cause

Both calls lay in a paused node's socket, and each was served by a goroutine of its own. The first was proposed although its cancellation lay just behind it.

## The fix

That of [L5](l5-late-copies.md). The leader asks before it proposes a dashboard, and the cancellation is ahead of the answer.

## The tests

`TestASaveThatGot503ReplacesNoLaterOne` is new, and plays the story of the random run three times. It failed with the binary of 18c2b0d, and passes now. We did not repeat that random run.

## What it cost

As for L5.

## What failed first

Nothing: the first version passed.

## How it was attacked

The test leaves it to chance which node leads as the majority wakes. We tried nothing else.

A second reader ran the test, and left abandoned saves at a paused node, as [P12](p12-abandoned-request.md) tells. None replaced a later one. They tried no other way to hold up a call between nodes.
