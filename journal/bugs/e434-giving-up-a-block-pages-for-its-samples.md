# E434: giving up a lost block pages at once for the samples that are about to be restored

Area: Storage, backups and imports

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** false page
- **Takes:** an ordinary fault, and the manual's steps for it: a block of the last day is lost, and an alert looks back a day
- **Promise:** Giving up a block opens a recovery (docs/backup.md, "An open recovery"). After one, "An alert that could fire for lack of samples is held until its ranges and offsets have passed the recovery, and for two hours at most", and one that may be due to lost samples has the annotation `tidemark_recovered` ("What pages after a recovery"). B1.
- **Shown:** 3 of 3 runs. The control, with no block lost: 0 of 1.

A nightly job reported its success six hours ago. The bucket loses that block. These rules rightly wait for it:

    absent_over_time(nightly_done[1d])
    sum(increase(rows_total[1d])) < 1000

The manual says to give the block up, and then to restore a backup. Within 2 s of the first step both alerts reach the Alertmanager, with no annotation. The same expression as a query is marked `incomplete: a recovery`.

## The cause

`coverLoss` told the rules of a recovery only if it was no block's: "A block that is given up takes no recent points, so it gives no reason to doubt a page." That is untrue of a range or offset that reaches into the block.

## The fix

An evaluation that reads the span of a block which was given up learns of it as of any recovery. So its group's alerts are held and annotated as the manual says. Groups that read nothing of that span notice nothing.

Letting the alerting rules wait for the restore would have kept giving up a block from freeing them, which is what it is for. As after any recovery, a breach that only the lost samples would show is not evaluated again.

## The test

`TestGivingUpABlockHoldsTheAlertsThatLackItsPoints` in `test/cluster`.
