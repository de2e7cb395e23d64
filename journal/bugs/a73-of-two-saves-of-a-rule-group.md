# A73: of two saves of a rule group or of receivers at one moment, one is lost

Area: Tenants, strangers and overload

## How it showed

A review of the documents of 1a1dfa2e found it. Two people read one rule group, or the receivers, and each saved an edit. Both saves succeeded, and the first was lost.

## The cause

A save did not say which version it replaced. The rule that was broken: **an acknowledged change stays until somebody who has seen it changes it.**

## The fix

A `GET` gives an `ETag`, and `POST` and `DELETE` take `If-Match` and `If-None-Match: *`, as for dashboards. The UI sends them. The condition is part of the catalog's entry, and is judged when that is applied, since two nodes that compare beforehand can both pass.

The ETag is made from the revision. A hash of the text, as dashboards have, would let a reader test guesses of a receiver's secrets.
A save that would change nothing succeeds, so a request can be repeated. If the node itself had to repeat an entry and then meets a conflict, it answers 503, since its first try may have been made.

## The cost

Entries have a new field from cluster version 10. Until the upgrade is finalized the node compares beforehand, which misses two saves within one commit.
A client that sends no condition still replaces whatever is stored, as `mimirtool` means to.

## The tests

`TestTheSecondSaveOfOneVersionIsRefused` and `TestOfSavesAtOneMomentOnSeveralNodesOneSucceeds` in `test/cluster`, and `TestASaveInTheBrowserLosesNoOtherOfTheSameMoment` in `test/e2e`.
