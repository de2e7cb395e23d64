# L55: after `recover`, answers call themselves complete without the lost points

**This bug is open.** It was listed as the exception X22.

## How it showed

One node of three was down for eight seconds, in which a host went on writing. The other two were then lost. After `recover --accept-loss` an answer lacked those points and called itself complete, and two "no data" alerts fired for the host, which had never missed a point.

## The cause

Nothing records that a partition has been recovered. Its log goes on as if nothing had been written while the kept replica was away.

## The tests

`TestPointsThatARecoveryLostAreNotTakenForAnAbsence`, a slow test in `test/cluster`, shows it, and is marked as expected to fail.
