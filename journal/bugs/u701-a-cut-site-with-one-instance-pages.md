# U701: a cut site whose series share one instance pages falsely

Area: Late data

Harm: False pages

Cause: Hosts and sites

**This bug is open** for a site without an `X-Tidemark-Source`.

## Known issue

If all of a site's series have one `instance`, as a single kubelet's pods do, a cut of that site can page for its pods once it outlasts `confirm_seconds`, and no notice comes. `X-Tidemark-Source` avoids that.

## How it showed

    test/promises/check.py real-uplink --seconds 150 --seed 1

Site c is then a vmagent with one target, and is cut off for 150 s. Its tenant got seven false pages, and none for the pod that breached. The tenant whose vmagent has three targets was awaited.
It showed in one run each of 9bd76629, of the default confirmation and of `--no-confirmation`.

It showed again in [the check of 0.5](../promise-check-of-0.5.md), after an upgrade, with a Prometheus as that site. Both sites named themselves.

## The cause

The site's series have `instance="kubelet-c"`, one `up`, several pods, and no label that names a host. That is one host, and [the silence of a single host is its own page](../../docs/watermark.md).

## What has been tried

We counted two pods of one `instance` as two hosts, unless a system exporter or a label shows that name to be a machine's. `TestASourceOfOneMachineIsKnownAsSuch` refuses that: "the same, by instance" is a host with the very same labels and its own `X-Tidemark-Source`, whose death must page.
So late and dead leave the same evidence. We propose to settle this, and to give each of the story's sites several hosts.

## The second reader's verdict

**The two histories hold for the false pages and the missing notice, but not for the lost page.** A dead kubelet and one that is cut off have sent the same requests. One must page after 105 s and the other must not, and no label or header tells them apart.

They differ once the backlog comes. A breach in it could then still page, late, if windows that have been passed were read again for such points. That is not built, but nothing shows that it cannot be. So the bug stays open.
Giving the story's sites several hosts would drop the only run that shows it, so one site should keep its single target.

## The fix, for a site that names itself

The second reader was right that no label tells the two apart. But the header is a choice of the sender's, and the manual asks sites to make it. So [a source with a name is always awaited](../a-name-is-believed.md), and a lone host that has one gets the notice in place of its page.

## The tests

`TestASiteWhosePodsShareOneInstanceIsAwaited` was marked, and passes. `TestOneHostThatNamesItselfIsAwaited` plays the cut from agent to page.
`TestAnUnnamedSiteWhosePodsShareOneInstanceIsAwaited` is marked. There the two histories still stand.
