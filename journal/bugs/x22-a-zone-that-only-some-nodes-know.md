# X22: a pager could be given a time zone that only some nodes know

Area: Tenants, strangers and overload

## How it showed

A second reader of [N10](n10-no-time-zones-in-the-image.md) had `location: posix/Europe/Berlin` accepted on a machine with zone files. The program's own zones lack that name. So, as in N10, a node in the container image could not load the configuration, and would page nobody for that tenant.

## The cause

Go looks in the machine's files first, and takes any file there: also `localtime`, `right/UTC` and `./Europe/Berlin`.

## The fix

A configuration is refused unless each part of a zone's name begins with a capital letter, as in all that the program has. One that is stored already loads as before, so post it again before you move to the image.
A zone that is newer than the program, and that the machine has, is still accepted.

## The tests

`TestAZoneThatOnlySomeNodesKnowIsRefused` in `pager/amconfig` is the first case, and failed without the fix on a machine with zone files. The node in the image was not run.

## What it cost

Those names get 400.

## What failed first

Nothing.

## How it was attacked

A second reader saw the test fail without the fix, and compared the rule with the names of all zones. It refuses none of the program's, and lets through no other file of that machine.
`Local` passes too. Every node can load it, and as in Alertmanager it means the machine's own zone, so nodes in different zones would disagree about it.
