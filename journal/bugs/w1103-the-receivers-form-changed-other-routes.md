# W1103: the form for a receiver changed other routes

Area: Queries, the UI and the commands

**This bug is fixed.** It could send pages to the wrong receiver. It was in no release.

## How it showed

The form read the pager's configuration as YAML 1.1, added the receiver, and wrote all of it back. A value without quotes that looks like a number or a date came back in another form: `089012345678` as `89012345678`, `+4912345` as `4912345`, and `12e34` as `1.2e+35`.
Alertmanager takes these as text, so a route that matched on one stopped matching, and nothing said so.

The form also showed a key or a password as it was typed.

## The fix

Every value but null is read as text, and so written as it was. Keys and passwords have a password's field.

## The test

`TestTheFormForAReceiverKeepsTheOtherRoutesAndHidesAKey` in `test/e2e`.
