# S3: a node that started once with a wrong date deleted its history

Area: Clocks

## How it showed

A single node ran for 20 s with its date 31 days ahead. With the right date again, a complete answer had 0 of 300 points. A period that had been opened under the wrong date was also not cut until that date, so sealing stopped.

## The cause

Retention asked two witnesses, the machine's clock and the partition's. But the partition's clock follows the node's, so at a start they were one. And a period ended only when the clock moved forwards past a boundary.

## The fix

A node now keeps a *proven* time, which advances only as the node runs, and saves it in the file `time`. `NodeTime.Earliest` is the node's time, unless that is over 15 minutes ahead of the proven one. Retention, the removal of silences, the 401 for a token and the 400 for an old point all go by it. A leap is believed after six hours of running, or at once if another node has kept that time for six hours.

A start with a wrong date cannot be told from one after a long stop, so some wait is unavoidable. Noticing the leap in the partition's clock would not do: after a second start with the wrong date, the log shows no leap any more. A wait after every start needs no file, but a node that is restarted often would never expire anything.

A period is now also cut when the partition's clock is before its opening. The shard's own clock still never goes back, because the cache of results relies on that, and neither retention nor the choice of blocks to keep out of the bucket does any longer.

## The tests

`TestAStartWithAWrongDateExpiresNothing` and `TestSealingGoesOnOnceAWrongDateIsSetBack` are the cases on real processes that first showed the bug. They fail with a binary of 18c2b0d, and pass now. The first has gained a second wrong start, a silence and a write. `TestALeapIsProvenOnlyByHoursOfRunning` and `TestANodeThatWasDownForLongTakesTheWordOfThoseThatRan` cover the six hours on a fake clock.

## What it cost

After a whole cluster was down for over 15 minutes, retention runs late by that much for six hours, and queries return those points. A data folder has one more small file, written every five minutes. A leap of under 15 minutes is believed.

## What failed first

Nothing.

## How it was attacked

By a second start with the wrong date, and by looking for what else that date destroys. That found the silences, the tokens and the 400 for points that seem too old. It also found that a node with a bucket kept no recent block on its disk until the wrong date came (`TestRecentBlocksStayOnTheDiskAfterAWrongDate`).

A second reader ran the first cases again, and they passed. Experiments then broke the fix in three ways: with [a date that stays](k13-wrong-date-for-six-hours.md), with [small leaps](k14-small-leaps-add-up.md) and with [a folder of the last release](k15-no-record-of-the-time.md). All three are fixed. Three nodes that were stopped for three hours, by their clocks, took writes at once, let an expired silence mute nothing, and paged within about 30 s. Reading found no date from the machine in `recover`, the compactor or the bucket's clean-up.
