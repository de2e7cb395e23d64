# Ports of a name that may be a gateway's

`TestAddressesTellHostsOfOneNameFromOneHostsExporters` wanted `x:9101` and `x:9102` from one address to be one host, while the marked test of T722 wanted them to be two. They are [now two](../one-host-or-many.md), which `TestPortsAreOneMachineOnlyIfTheirNameIsKnownAsOnes` asserts.

Both cases with those ports now have node_exporter's in place of the first, so they still differ in nothing but the address. The marked test has what is left of T722.

## The second reader's verdict

A second reader finds the two changed cases as strict about addresses as before, since they still differ in nothing else, and the marked test still shows what is left of T722. But the old case was not wrong: it was T722's second history, a lone host with two exporters, whose death must page. That is now awaited, as a real node showed, and needs a marked test and a known issue of its own.

It has both now, as [T1446](../bugs/t1446-a-lone-host-with-two-exporters-is-awaited.md).

Another reader finds that the marked `TestALoneHostsTwoExportersAreOneMachine` has that history in two shapes. It checks only that the intake takes them for one host, and not that the death pages, which is enough to show the bug. The tests are still less strict than before, since a case that was right and passed is now expected to fail.
