# A60: further cases of late pages

Area: Late data

**This bug is open.**

## Known issue

Pages miss their [target delays](../../docs/guarantees.md#how-late-a-page-may-be) in further cases: a new or uneven series after a node fails; a flapping uplink (345 s, with `TidemarkSourceSilent` after 160 s); an unreachable node that is alone in its zone; over 60 stuck senders or 64 silent sources; and alerts on recorded series with a gap.

## How it showed

A review of the documents, the journal and the marked tests of 1a1dfa2e found it. Nothing was run.

The reviewer's opinion: Delays, which the brief allows.

## What has been tried

No fix. `TestManySilentSitesHoldNoDeadHostOfAHealthyOne` shows the case of over 64 silent sources, and is marked. The others have not been run.
