# L17: a newcomer with a running member's `--advertise` made that member discard its disk

Area: Joining, replacing and recovering

## How it showed

A command line was copied to a new machine with its `--advertise` unchanged. The newcomer replaced the healthy member, which discarded its disk, rejoined and replaced the newcomer, 53 times in 25 s.

## The cause

A joining node's own word for its address was enough to replace the member there.

## The fix

The node that admits a newcomer first calls that address, and refuses unless the newcomer itself answers. The refusal says to check `--advertise`.

## The tests

`TestANewcomerDoesNotReplaceAMemberThatRuns` is the case that first showed it. It was seen to fail on 18c2b0d, and passes.

## What it cost

One more call for each join. A node that cannot be called back can no longer join.

## What failed first

Nothing.

## How it was attacked

The call is one that release 0.1.0 answers too, so a mixed cluster is not affected. Nothing else was tried.

A second reader read the change and reran the first case, and tried nothing else.
