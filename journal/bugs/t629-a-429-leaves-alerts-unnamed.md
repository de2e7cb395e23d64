# T629: one 429 after a stand-in leaves all of a group's alerts unnamed, and they count as told

Area: Rules and the pager

**This bug is open.**

## Known issue

One 429 after a stand-in leaves all of a group's alerts unnamed, and they count as told. It takes a rare combination: a receiver that limits both size and rate. No test shows it yet.

## How it showed

An outside test of clients and connectors found it. Shown: 3 of 3 runs on real processes; the control, with no limit on the rate, passed 1 of 1.

A webhook takes two alerts a message, and one message a second. Four alerts fire. After half a minute it takes the stand-in, which names no host. The first half follows at once, and gets 429. Nothing more was taken in the next 88 s, with a `group_interval` of 10 s. `tidemark pager` does say that the message was shortened.

## The cause, as the tester gave it

`SendShorter` in internal/pager/plan/shorter.go breaks off at an error that is no refusal, and returns true.

## The same mistake elsewhere, and a fix that would end its whole kind

A 503 or a timeout does the same. Record as told only the alerts that were taken or refused alone, and retry the others.

## What has been tried

No fix has been tried yet.
