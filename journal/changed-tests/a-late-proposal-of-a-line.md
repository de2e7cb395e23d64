# The marked tests of V302 and A44

| Test | What became of it |
|---|---|
| `TestALateProposalOfALineMarksNoLogThatLacksNothing` | Its stand-in for the log took a proposal from any time, so no fix that the log judges could pass it. It has the same steps, with a term for each leader. The log takes the late proposal unless that names its term, which `TestAProposalThatIsBoundToATermIsTakenInNoOther` shows of the real one |
| `TestOtherGroupsGoOnWritingBesideAHaltedOneWithALargeLog` | It has lost its mark. Its large entry is now three, or many small ones, and it also cuts the power and reads every entry. A new marked test has the old one's load, with the bug in saving a snapshot |

## The second reader's verdict

Both are as strict, by reading. The first still demands that the log is not marked, and still gets the late proposal if that names no term. It takes any term for the right one, and leaves the refusal to the test of the real log, so neither plays the whole history. The second is stricter: it has 16 histories where it had one, and compares every entry on every node.
