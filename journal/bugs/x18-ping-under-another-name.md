# X18: an agent's ping was refused under another name

Area: Tenants, strangers and overload

## How it showed

A second reader sent a real node without credentials `GET /ping` under a name that was not its own, as an InfluxDB client behind a proxy does. It got 403, though that client's writes were taken. No release had this.

## The cause

The fix of [X13](x13-dns-rebinding.md) takes every GET for a possible browser's.

## The fix

`/ping` is answered under any name, as `/-/ready` already was. Its answer is the same for anyone, so a web page gains nothing by it.

## The tests

`TestAnotherSiteCannotUseAnOpenNodeByRebinding` in `test/cluster` now has this request, which got 403 without the fix.

## What it cost

Nothing.

## What failed first

Nothing.

## How it was attacked

The same test still sees reads and changes refused under that name.

A second reader tried to reach other routes through the exception on a real node, with `/ping/../api/v1/labels`, its escaped form and `/ping/`. All got 403, and the test now has them. But an agent's other request before it writes was refused too, which is [X21](x21-create-database-under-another-name.md).
