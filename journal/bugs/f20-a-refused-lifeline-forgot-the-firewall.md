# F20: a lifeline that could not be renewed forgot the firewall

Area: Late data

## How it showed

A second reader of [F18](f18-a-host-that-died-with-a-node-never-paged.md) found it by reading. A firewall resets the lifeline, something still comes from the peer, and so a new lifeline is tried and refused. The peer then counted as ended.
A first test, in which only a relay carried the peer's answers, did not show it. But with the fix of [F19](f19-no-lifeline-to-an-intake.md), a peer whose own calls get through would.

## The cause

One state said both whether a connection was being made, and how the last had ended. An attempt overwrote that.

## The fix

They are kept apart, and only a connection that was made changes what is known of the peer.

## The test

`TestAFirewallIsRememberedWhileItRefusesNewLifelines` passes, and fails if an attempt clears what is known, as it used to.

## What it cost

If the peer's process then ends behind that firewall, hosts that die with it wait as they do for a node that is cut off.

## How it was attacked

A second reader read the fix, and saw the test fail when a new attempt forgets the last lifeline. They ran no case of their own.
