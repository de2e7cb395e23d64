# P34: a list of rules was marked incomplete if the catalog was silent for over a second

Area: Checking the fixes

## How it showed

In [the story](../promise-check-at-version-5.md) `storm` with seed 530302, a node that had been restarted in a split came back. A second later, every write and every request that needed the catalog stood still at all three nodes for 1.1 s, while queries were answered in milliseconds.
One `/api/v1/rules` at a sound node gave up after 1.004 s, and was marked. The next, a fifth of a second later, was not. Nothing was wrong or short, but one failed node should never make an answer incomplete.

## The cause

`groups` in `internal/api/rulesapi` gave the catalog one second, which is less than an election can take. [P22](p22-an-election-refused-writes.md) met the same silence after a split, and mended this for writes and settings, but not for these lists.

We did not establish why the logs stood still just then. A change of leaders would explain it, but the nodes logged none. About a seventh of the cores' time was idle.

## The fix

The lists use `Catalog.ConfirmForAnswer`, which goes by whether most of the catalog's replicas answer on the network. While they do, it waits for up to 6 s. If they fall silent it gives up once that has lasted 4 s, as a query does. If they have been gone for longer, or a whole attempt of 8 s has just failed, it waits 0.9 s. The state of the groups is read [during that wait](p46-the-waits-of-a-marked-list-added-up.md).

## The tests

`TestAnElectionInTheCatalogMarksNoListOfRules` in `test/cluster` cuts a node off from the catalog for two seconds. It was marked as expected to fail, and passes. A second reader [played `storm` again](../promise-check-at-version-7.md#cases-that-were-played-again) with seed 530302, once, and every promise held. A seed repeats the faults and not their timing, so that shows less than the test does.
In `internal/cluster/catalog`, `TestAnAnswerWaitsOutAnElection` has an election of 5 s. `TestAnAnswerIsMarkedPromptlyWithoutAMajority` and `TestAMajorityThatNeverElectsDelaysOnlyTheFirstAnswers` bound the wait for a marked answer.

## What it cost

In the first seconds of a real outage a marked list takes up to 4 s, where it took 1.0 to 1.6 s. It takes 6 s if the replicas answer but elect nobody, until the first attempt has run for 8 s.

## What failed first

We meant to use `ConfirmPatiently`, as the settings do. By reading, the first list of an outage would then wait 8 s, however long the majority had been gone, where promise Q2 allows one.

## How it was attacked

A second reader timed lists of four groups on three real processes. With one node killed, each was complete at once. With a second paused for 3.5 s as well, all seven lists that began in the pause were complete.
With the second killed, a marked list took 4 s in the first second, and then 1 s. With two paused it took up to 4.9 s in the first four seconds, and later 1.6 s. What is beyond 4 s and 1 s is spent after the wait for the catalog, in code that the fix did not change. That broke promise Q2, and is [P46](p46-the-waits-of-a-marked-list-added-up.md). No checker judges how soon an answer is marked, and those of `verify` allow a list 12 s.
Another found that a list which began late in a stall of 3.9 s was still marked, which is [P47](p47-a-list-late-in-a-stall.md).
