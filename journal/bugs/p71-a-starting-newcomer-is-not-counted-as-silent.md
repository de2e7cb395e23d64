# P71: during an upgrade, a starting newcomer let a minority confirm a list

Area: Checking the fixes

The fix of [P69](p69-a-starting-replica-confirms-a-list.md) had left this, and it broke promise R13. Pages do not depend on the lists.

## How it showed

A second reader found it with a model that tries every combination of answers. It has not been seen on real nodes.
Node 4 has taken the place of node 1, which has not heard of that. Node 2 is silent, node 3 runs an earlier build, and node 4 is starting and has forgotten its promotion. The list had no warning, though the nodes 2 and 4 may have committed a window that no answer had.

## The cause

`votersOutnumberSilent` counted a starting replica as silent only if it was among the newest voters that an answer named. Those can be outdated if the replica that knows better runs an earlier build, and cannot say so.

## The fix

Every replica that is starting counts as silent, whoever is thought to vote.

## The tests

The model is in `ruler`, with three or four holders and three kinds of move. `TestNoListIsConfirmedWhileTheOtherVotersCouldHaveCommitted` fails without the fix. `TestEveryListThatMostVotersAnswerIsConfirmed` guards the other side.

## What it cost

During a move in a mixed cluster, a starting newcomer can hold up a list that most voters have answered, if no leader answers or the newcomer names outdated voters. The list waits up to 4 s for it, and is then marked. The model shows no such cost once all nodes run this release.

## What failed first

We also tried to ignore the voters that a starting replica names. That ended the needless marks while a leader answers, but left more short lists unmarked than before, so we did not keep it.

## What was left

A deposed leader that had missed a move and a replica of an earlier build could still confirm a list, and the first test left that out. That was [P72](p72-an-earlier-builds-answer-confirms-a-list.md).

## How it was attacked

A second reader saw the model's first test fail without the fix, and both pass with it. The rest was only read, and no real nodes were run.
The change only adds to the count of silent replicas, so it confirms no list that was marked before. Only an answer for a list says that its replica is starting, so no rule waits for longer.
