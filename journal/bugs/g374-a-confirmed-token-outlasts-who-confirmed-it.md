# G374: a restored token outlasts the credential that confirmed it

Area: Tenants, strangers and overload

## How it showed

An outside test of b3baedd5 found it. The nodes' admin token restored, and another confirmed the tokens and was revoked. They still read, though the manual said otherwise.

## The cause

A confirmation only replaced a voucher, so that senders would not depend on whoever had looked at the list after a recovery. But it gives a token all its scopes beyond `write`.

## The fix

Whoever confirms a token that can do more than write becomes its voucher.

## The test

`TestARestoredTokenWorksOnlyWhileItsVoucherDoes`.
