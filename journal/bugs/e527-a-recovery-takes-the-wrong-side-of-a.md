# E527: a recovery takes the wrong side of a fork with equal terms

Area: Tenants, strangers and overload

Harm: Lost data

Cause: Recovery and standbys

**This bug is open.**

## Known issue

Both sides of a fork had the same terms. `recover` takes the other side's manifest, and drops the survivor's unsealed samples. The journal says that a random number in each term would tell them apart. No test shows it yet.

## How it showed

An outside review of f5a61808 found it in the journal, the manual and the code.

- **Takes:** A rare combination
- **Promise:** D18
- **Source:** D560; `journal/judging-the-storage-limits.md`
