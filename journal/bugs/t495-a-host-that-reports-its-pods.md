# T495: a single host that reports its pods is taken for a site, and pages two hours late

Area: Late data

## How it showed

In an outside test of a healthy cluster, one of 40 dead hosts did not page. It was alone in its source, and its requests had `up{host="a"}` and `memory{host="a", pod="a-web"}`.

## The cause

Those are two targets, and two targets counted as two hosts. So did a series with none of `instance`, `host` and `pod`, or a second exporter.

## The rule, and the fix

A machine's pods, ports and unnamed series are that machine's. The page of [T316](t316-a-site-whose-hosts-share-an-instance.md), its other side, has the fix and the cost.

Where the labels leave a doubt, a host is still awaited, with a notice: if its pods have addresses of their own in `instance`, if it scrapes two ports of `localhost` and has no label for its name, or if some of its requests do not name it. A relay for several machines sends the very same requests.

## The tests

In `TestAHostThatReportsItsPodsPagesAsInHealth`, the page had not come after ten minutes in 3 seeds of 3. Now it takes 17 to 18 s. `TestASourceOfOneMachineIsKnownAsSuch` has the other shapes of one machine.
