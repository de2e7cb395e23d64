# E400: a mail server that takes over 15 s is never paged, or gets the page again and again

Area: Rules and the pager

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** lost page, false page
- **Takes:** an ordinary fault: a receiver that is slow, but within its protocol
- **Promise:** "Every true page comes" (docs/watermark.md). docs/pager.md lists the pager's limits and its differences from Alertmanager, and names no time limit for an attempt.
- **Shown:** 2 of 2 runs. The control, with 5 s, passed 1 of 1.

One alert goes to two mail servers, from the pager and from a real Alertmanager 0.25 with the same configuration. In 100 s:

| The server waits 20 s | Alertmanager | The pager |
|---|---|---|
| Before its greeting, as against spam, or when reverse DNS hangs | 1 mail | None |
| Before accepting the message, as with a busy scanner | 1 mail | 5 mails, each with another `Message-Id` |

Both go on for as long as the server is slow. `tidemark pager` says "did not answer within 15s", and nothing can raise that.

RFC 5321, 4.5.3.2, gives the greeting five minutes and the end of the data ten. Alertmanager allows an attempt its whole `group_interval`.

## The cause

`AttemptTimeout` in internal/notify/pager/receiver/receiver.go bounds every attempt, with all its round trips.
`Notification.ID` in plan/plan.go hashes the record's revision, which `Failed` raises. So the one retry whose outcome is unknown gets a new ID, and no mailbox can drop it.

## The fix

An attempt may take [as long as in Alertmanager](../slow-receivers.md), but for a minute at first. One that got no answer keeps its ID, from cluster version 12.

## The test

`TestAReceiverMayTakeLongerThanTheShortestTimeout` and `TestANotificationKeepsItsIDUntilTheReceiverAnswers`. The run above now passes.
