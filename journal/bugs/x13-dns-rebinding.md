# X13: a web page could administer a node without credentials

Area: Tenants, strangers and overload

## How it showed

`PUT /admin/tenants/default`, with another site's `Host` and `Origin`, got 200 from the default node, and cut its retention to 86 s. That is what a browser sends once the site's name has been pointed at 127.0.0.1.

## The cause

The check against other sites compares `Origin` with `Host`, and after rebinding they agree.

## The fix

A node with neither an admin token nor `--insecure` refuses a `Host` that is not an IP address, `localhost`, its own name or that of `--external-url`. It does so only for requests that could be a browser's: GET, HEAD, and any with an `Origin`. Refusing all would have made agents drop their data, if they reach the node by another name.

## The tests

`TestAnotherSiteCannotUseAnOpenNodeByRebinding` in `test/cluster` has the first case. It fails on the old program. No real browser was used.

## What it cost

Whoever reads from such a node through a proxy, under another name, must give that name in `--external-url`.

## What failed first

Nothing.

## How it was attacked

We tried reads and writes under the other name, and the test still does.

A second reader sent a real node requests under another name. Agents' writes, `/-/ready` and queries by POST were answered. A browser's write was refused, also on a connection that had just carried an agent's. Queries by GET and `/metrics` got the 403 that says to set `--external-url`, which is the cost above. `/ping` was refused too, which is [X18](x18-ping-under-another-name.md).
