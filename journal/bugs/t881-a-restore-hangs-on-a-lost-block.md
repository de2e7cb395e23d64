# T881: a restore over a lost block stalls, and does not say why

Area: Tenants, strangers and overload

**This bug is open.**

## Known issue

A restore over a lost block stalls, and does not say why. It takes a lost block, and an operator who restores before giving it up. docs/storage.md invites that: "First ... try to put the block back ... from a backup". No test shows it yet.

## How it showed

An outside test of the fixes to overload and access found it. Shown: 2 of 2 runs on a real process; the control and 1a1dfa2e each passed 1 of 1.

A backup has one point. Its block is lost from the bucket. `tidemark restore` was still running after 90 s, and had printed nothing (its output was a file, not a terminal). I did not wait longer. On 1a1dfa2e, or once the block is given up, it exits 0 within a second.

## The cause, as the tester gave it

From reading. The point now gets 503 until the block is given up, which is meant. The restore retries that like an overload, though only the operator can end it.

## A fix

Have the restore print a lasting refusal's reason, name the block and the step to take, load the rest, and exit 3. Say in docs/storage.md that `restore` comes only after giving up. Imports probably stall in the same way; not tried.

## What has been tried

No fix has been tried yet.
