# The stories of recoveries confirm their tokens

Date: 2027-01-10. Status: current.

A revived catalog's tokens now [only write until they are confirmed](../restored-tokens.md). The stories `recover`, `recover-five`, `recover-behind`, `recover-stale`, `recover-choice`, `recover-reset` and `recover-marks` read with such tokens.
They now run `tidemark token confirm` after the recovery, as step 6 of the manual says. No claim, limit or fault has changed, and `recover-choice` still requires 401 for a token that was revoked. The step was added from reading, before any of them had failed for lack of it.

`TestFailuresThatNothingSeesStartAndEndNoAlert` is stricter: each change of leader now also moves the groups that read recorded series. That showed [U901](../bugs/u901-a-new-leader-paged-for-the-records-of-a-gap.md).

## The second reader's verdict

Agreed for the seven stories. Each gains one step of the manual, which must succeed, and no claim has changed. A confirmation of all tokens cannot hide a lost revocation: that token would then read, and fail the demand of 401.

Agreed for the oracle. It makes the same draws and the same comparison, with one more fault.
