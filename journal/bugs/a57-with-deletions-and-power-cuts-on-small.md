# A57: with deletions and power cuts on small nodes, queries take over 10 s

Area: Tenants, strangers and overload

**This bug is open.**

## Known issue

With deletions and power cuts on small nodes, queries took over 10 s. No test shows it yet.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Fixable: pace rewrites.

## What has been tried

No fix has been tried. It needs a test that shows it, and then a fix or two histories that leave the same evidence.

## A run that did not show it

The runs in which it showed were from before [merging came first](../deleting.md#deleting-without-pause), and nothing has been changed for it since. On 2027-01-10 four nodes shared four cores of a busy machine with the checker and other tests:

    tidemark-lab verify --seed 320412 --nodes 4 --scale 0.018 --series 45000 --speed 2 --varied --panels --delete \
        --bucket --block-duration 30s --items --faults kill,kill-all,amnesia --duration 13m

It had 520 deletions and 21 faults, and kept every promise. Of 80,073 queries, the slowest with a live majority took 8.6 s.
That is one run, with half the series and half the length of the one that failed, and the margin is small. It killed processes, and cut no power, so the bug stays open. That rewrites are charged to nobody stays open as [A55](a55-one-tenant-can-slow-its-neighbours.md).
