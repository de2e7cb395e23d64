# T629: one 429 after a stand-in leaves all of a group's alerts unnamed, and they count as told

Area: Rules and the pager

## How it showed

An outside test of clients and connectors found it. Shown: 3 of 3 runs on real processes; the control, with no limit on the rate, passed 1 of 1.

A webhook takes two alerts a message, and one message a second. Four alerts fire. After half a minute it takes the stand-in, which names no host. The first half follows at once, and gets 429. Nothing more was taken in the next 88 s, with a `group_interval` of 10 s. `tidemark pager` does say that the message was shortened.

## The cause

`SendShorter` broke off at an error that is no refusal, and reported that the receiver had been told.

The rule that was broken: a failure that may pass is tried again.

## The fix

Such a part is tried again within the attempt, after a second and then twice as long, or after the receiver's `Retry-After`. Once the pauses would pass 90 s, the alerts that are left are taken out of the record, so that the next flush has them for new. If the receiver then knows of no alert, the attempt has failed.

Only recording them as untold, as was first suggested, would not have done. Each later attempt sends the stand-in and the first half at once, and gets the same 429.

## What it cost

A notification that is being shortened can keep back its group's next for 90 s more.

## The test

`TestAReceiverThatLimitsSizeAndRateIsToldOfEachAlertOnce` in `internal/pager/plan`.
