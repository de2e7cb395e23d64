# E512: two hosts that die while their node is away pass for a site

Area: Late data

Harm: Lost pages

Cause: Hosts and sites

**This bug is open.**

## Known issue

Hosts write to nodes' own addresses. Two die while their node is away, and the rest move on. They pass for a cut site, and page two hours late, with a notice. Only the case of one host was fixed.

## How it showed

An outside review of f5a61808 found it in the journal, the manual and the code.

- **Takes:** An ordinary fault
- **Promise:** R16
- **Source:** V101, last line of "The fix"

## The marked test

`TestTwoHostsThatDieWhileTheirNodeIsAwayPageOnceThatIsBack`, in `test/sim/alerts`. Two live hosts that know only that node, and are cut off from it, leave the same record.
