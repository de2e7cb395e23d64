# E602: a dashboard's mark goes before its old value

Area: Queries, the UI and the commands

## How it showed

An outside test of f5a61808 met it in Chromium.

- **Steps:** Pause the node behind a dashboard for 70 s, change the value, and resume it
- **Expected:** The new value, or "Not updated"
- **Got:** The mark goes at once, and the old value stays for another 40 to 60 s (`live.ts`)

## The fix

If a call was overdue and the one before it was not, its answer is dropped and the panel asks again at once. The mark stays meanwhile.

## The test

`TestTheAnswerToAStalledCallDoesNotEndThePanelsMark`.
