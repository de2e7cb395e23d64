# E340: a receiver that takes over 15 s is never paged, or is paged without end

Area: Rules and the pager

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** lost page, and false page
- **Takes:** plain use, with a slow mail relay or webhook
- **Promise:** "A notification is repeated only if nobody can know whether it arrived" (PROMISES.md, P3). "Write `alertmanager.yml`, or take the one that you have" (docs/pager.md, whose limits and differences name no timeout).
- **Shown:** 3 of 3 runs. The control, with delays of 8 s, passed 1 of 1.

E400 has the same cause. Every attempt ends after 15 s. Alertmanager allows a whole `group_interval`, and delivered once in each of these cases:

| Receiver | Tidemark, in 80 s |
|---|---|
| A relay that takes 5 s for each of three recipients, or greets after 20 s | No mail |
| A relay that queues the mail, and says so after 20 s | Five mails, with five `Message-Id`s |
| A webhook that answers after 20 s | Five calls, with five `Idempotency-Key`s |

The script has four recipients. A webhook's own `timeout: 1m` is accepted, and changes nothing. `tidemark pager` does show the failure, but no setting cures it. Relays slow their senders on purpose, and some hold their answer for 30 s by default.

## The cause

`AttemptTimeout` in `Expanded.Send`, internal/notify/pager/receiver/receiver.go. `Notification.ID` differs for each retry, also where the last attempt got no answer. Only journal/fine-print/pager.md names the 15 s.

## The fix

An attempt may take [as long as in Alertmanager](../slow-receivers.md), but for a minute at first. One that got no answer keeps its ID, from cluster version 12.

## The test

`TestAReceiverMayTakeLongerThanTheShortestTimeout` and `TestANotificationKeepsItsIDUntilTheReceiverAnswers`. The run above now passes.
