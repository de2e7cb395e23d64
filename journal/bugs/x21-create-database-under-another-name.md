# X21: an agent's CREATE DATABASE by GET was refused under another name

Area: Tenants, strangers and overload

## How it showed

A second reader of [X18](x18-ping-under-another-name.md) sent a real node without credentials `GET /query?q=CREATE+DATABASE+d` under a name that was not its own, and got 403. No release had this.

## The cause

InfluxDB's clients may ask two things before they write, and the fix of X18 let only the ping through.

## The fix

`/query` is answered under any name too. It reads nothing and changes nothing.

## The tests

`TestAnotherSiteCannotUseAnOpenNodeByRebinding` in `test/cluster` now has the first case, which failed without the fix.

## What it cost

Nothing.

## What failed first

Nothing.

## How it was attacked

A second reader saw the test fail without the fix. They read the handler, whose answer depends on nothing but the request, so another site learns no more from it than from `/ping`.
