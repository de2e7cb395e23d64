# X1: three writes took every replica over its memory

Area: Tenants, strangers and overload

## How it showed

Three requests of 14 MiB had 90,000 series, each with 63 labels whose names were all new. They left all three nodes of 512 MiB at 790 to 903, also after a restart. Other tenants' new series got 503.

## The cause

A new series counted as 1,000 bytes, and more only for long labels. These take 9,000 in the index, which has an entry for each distinct label and name. The allowance also faded within a second, whether or not the series existed by then. And each leader judged only its own third of what every node had to store.

## The fix

Once their labels have come, a leader adds up what a batch's new series will take: their text, and 100 bytes for each distinct label and name in the batch. It reserves what that is beyond 1,000 bytes a series, once for each replica, until the entry has been applied.

Charging every label, shared or not, would have counted ordinary series at three times their cost. Asking the index which labels are new would be exact only on the leader.

## The tests

`TestSeriesWithManyNewLabelsAreJudgedByTheirMemory` in `intake` failed without the fix. `TestNewSeriesAreChargedWhatTheyTake` compares the charge with a real index's size, for three kinds of hostile labels. `TestSeriesThatAreLongInComingCountUntilTheyHaveCome` is in `budget`.

The first case is now the slow test `TestSeriesWithManyNewLabelsCannotTakeAllReplicasOverTheirMemory`, which fails on the old program. With the fix the three requests got 503, and the nodes peaked at 438 of 512 MiB.

## What it cost

A leader hashes each label of a new series once more. A tenant whose new series have unusual labels is refused sooner on a node that is filling up, and its senders retry.

## What failed first

Nothing.

## How it was attacked

We tried new names, new values and long values against the real index. We also had the tenant send smaller requests for 25 s, whatever the answer, and then had its series sealed. It got 24,000 in, and the nodes peaked at 411 MiB. A leader still goes by its own memory, so nodes need the same `--memory`, as the documents say.

A second reader ran the first case again on real processes, and it passed, with a peak of 450 of 512 MiB. They tried no other route.
