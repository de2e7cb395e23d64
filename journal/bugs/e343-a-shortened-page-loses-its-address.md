# E343: a shortened page loses the annotation that was its address

Area: Rules and the pager

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** lost page
- **Takes:** a rare combination: the address comes from an annotation, and the receiver refuses the whole message
- **Promise:** "Neither a template that fails nor an alert that is too large stops a notification ... Only a notification whose address or key comes from a failing template has nowhere to go" (docs/pager.md; P6).
- **Shown:** 3 of 3 runs. The control, with the channel in a label, passed 1 of 1.

A receiver has `channel: '{{ or .CommonAnnotations.channel "#unowned" }}'`. An alert for `#payments` has a long description, and the chat service refuses it with 400.

After half a minute the pager sends it without annotations. The template now gives `#unowned`, where the message is taken. The page counts as sent, and `#payments` hears nothing.

With `to: '{{ .CommonAnnotations.mail }}'` and a mail server that refuses the size, no mail came in 80 s (one run, by hand). Alertmanager delivers neither, but it does not promise to, and reports its failure.

## The cause

`withoutAnnotations` and `standIn` in internal/notify/pager/plan/shorter.go replace all annotations, and every template is then expanded again, including those that `Integration.Exact` marks as addresses.

## The fix

Each shorter form takes its addresses, keys, severity and priority from the expansion of the whole notification. Links, colours and icons are expanded anew, since one of them may be what is refused. An abridged group has its addresses expanded by themselves, from all its alerts.

So an address that the service refuses now fails, and `tidemark pager` says so, where the bare page went to the template's default.

## The test

`TestAShorterMessageGoesWhereTheWholeOneWould` and `TestAnAbridgedMessageGoesToTheAddressesOfAllItsAlerts`. The run above now passes.
