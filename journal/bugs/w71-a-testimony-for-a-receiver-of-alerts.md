# W71: a receiver that is no Alertmanager was posted a silence

Area: Rules and the pager

## How it showed

In an attack on [W24's fix](w24-a-cut-off-node-reports-a-delay.md). A receiver answered every `GET` with a list, such as that of the alerts it had taken, and took every `POST` for alerts. While a member was away, it was posted a testimony twice a minute.

## The cause

Any list in JSON, and even `null`, passed for a list of silences.

## The fix

A node first reads `/api/v2/status`, as it already did for late pages. It reads or writes silences only if that says when the Alertmanager started.

## The test

`TestAReceiverThatIsNoAlertmanagerIsOnlyAskedForItsStatus`, in `internal/ruler/notify`, fails without the fix.

## What it cost

One more request for each testimony that is read or written. An Alertmanager whose status cannot be read is no witness.

## How it was attacked

A second reader saw the test fail without the fix, and pass 100 times on crowded cores. A real Alertmanager is still a witness: `TestARealAlertmanagerCarriesATestimonyFromOneNodeToAnother` passes.
