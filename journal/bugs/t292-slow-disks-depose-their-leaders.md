# T292: when all disks are slow, leaders keep deposing themselves

Area: Tenants, strangers and overload

An outside test of overload found it. It broke G16, and lost no point.

## How it showed

For 150 s, every sync on three idle nodes took 1.7 s. A partition with a leader stored a write in 2.9 s. But each run had 89 to 118 elections and over 300 aborted handovers, and some tenants stored nothing for up to 113 s.

## The cause

A disk counts as stalled after 1.5 s of one sync, and as healthy once that ends. So an equally slow peer looked healthy for most of each sync, and was handed every group. The leader gave that up after a second, which is less than one sync.
The successor campaigned all the same, with a log that was now behind. That ended one leadership and began no other, and the next winner was soon stalled too.

The rule that was broken: **a leader moves only if that helps, and a move is given the time that it needs.** A change of leader takes about nine syncs ([C34](c34-a-stop-on-slow-disks.md)), so it costs most exactly where it cures nothing.

## The fix

Every message batch says how long its sender's syncs take: the longest of the last four and of the one under way. From those, `sync_time.go` in `multiraft/core` works out the time of a group's quickest majority, and all decisions go by that.

| Decision | Now |
|---|---|
| A stalled leader hands over, a stalled successor declines, and a stalled voter campaigns last | Only if it is over three times slower than the majority. Beside quick disks that is still after 1.5 s |
| A move that the group can do without: back to the preferred leader, or away from a slow link or a busy processor | Only while the successor and the majority sync in under half a second |
| A handover is given up | After four of the majority's syncs more than before. A successor that stalls alone gets no more time |
| An election is begun again | After two of the majority's syncs. A quick candidate went by its own disk, and outran its slow voter term after term |

## What else we weighed

| Option | Why not |
|---|---|
| Keeping the stalled flag up for some seconds | Two states cannot tell a disk that hangs for good from one that takes 1.7 s, so such a leader would stay |
| Comparing the leader with its successor alone | With two slow disks of three, the quick node commits no sooner, and the move still costs slow syncs |
| A new version of the batch header | It would have to wait for the upgrade to be finalized. The figure travels as a message for a group that nobody has, which older releases ignore |

## What it costs

Each batch is 8 bytes longer. While syncs take half a second or more, leaders are not balanced. A leader whose disk hangs beside disks of 1.7 s begins to hand over after 5 s, not 1.5 s.
A node of the last release tells no time and counts as quick, so the fix is whole once all nodes run this one.

## The tests

`all_slow_test.go` in `multiraft` has both sides, on simulated time: `TestLeadersStayPutWhileEveryMajorityHasASlowDisk`, `TestALeaderWhoseDiskIsFarTheSlowestHandsOverOnce`, `TestAGroupReturnsToItsPreferredLeaderOnlyOnceThatIsQuick` and `TestACandidateWaitsForTheDisksOfItsVoters`.

The fault test's `fan-out` passed on four cores. It failed in both runs that shared those cores with another fault run, around the return of the mute node, as in A56.
In one of them the other run was the build before this fix, which failed too: 44 stalled writes against 2. So that is not a matter of disks, and this fix does not cure it.
