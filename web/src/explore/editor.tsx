import {
  CompletionContext,
  acceptCompletion,
  autocompletion,
  closeBrackets,
  closeBracketsKeymap,
  closeCompletion,
  completionKeymap,
} from "@codemirror/autocomplete";
import { defaultKeymap, history, historyKeymap, insertNewlineAndIndent } from "@codemirror/commands";
import { HighlightStyle, bracketMatching, ensureSyntaxTree, syntaxHighlighting } from "@codemirror/language";
import { linter } from "@codemirror/lint";
import { EditorView, keymap, placeholder } from "@codemirror/view";
import { tags } from "@lezer/highlight";
import { LanguageType, PromQLExtension, promQLLanguage } from "@prometheus-io/codemirror-promql";
import type { ComponentChildren } from "preact";
import { useLayoutEffect, useRef } from "preact/hooks";
import { send } from "../api";

/** On a busy machine the editor puts off its parsing, and a part of the tree would offer nothing until the next key. */
function fullyParsed({ state, pos, explicit }: CompletionContext) {
  ensureSyntaxTree(state, state.doc.length, Infinity);
  return new CompletionContext(state.update({}).state, pos, explicit);
}

/**
 * PromQL with dotted names. The grammar knows none, so it is given the text with underscores for their dots.
 * The tree then fits the real text, from which completion and linting take the names.
 */
function promQL(lint: boolean) {
  const plain = promQLLanguage(LanguageType.PromQL);
  const undot = (text: string) => text.replace(/(?<![\w.])[a-z_][\w:.]*/gi, (name) => name.replaceAll(".", "_"));
  const language = plain.configure({ wrap: (_, input) => plain.parser.startParse(undot(input.read(0, input.length))) });
  const helper = new PromQLExtension().setComplete({
    remote: { fetchFn: send, lookbackInterval: 12 * 3600 * 1000 },
    maxMetricsMetadata: -1,
  });
  return [
    language,
    autocompletion({
      override: [(context) => helper.getComplete().promQL(fullyParsed(context))],
      icons: false,
      defaultKeymap: false,
    }),
    linter((view) => (lint && view.state.doc.length ? helper.getLinter().promQL()(view) : [])),
  ];
}

/** CodeMirror's own keys for the list of completions outrank all others, and would give Enter to the list. */
const completionKeys = completionKeymap.filter(({ key }) => key !== "Enter");

const look = [
  syntaxHighlighting(
    HighlightStyle.define([
      {
        tag: [tags.function(tags.variableName), tags.operatorKeyword, tags.modifier, tags.logicOperator],
        color: "var(--good)",
      },
      { tag: [tags.string, tags.number], color: "var(--literal)" },
      { tag: [tags.labelName, tags.comment], color: "var(--muted)" },
    ]),
  ),
  EditorView.theme({
    "&.cm-focused": { outline: "none" },
    ".cm-scroller": { font: "14px/22px var(--mono)" },
    ".cm-content": { padding: "9px 6px", caretColor: "var(--ink)" },
    ".cm-placeholder": { color: "var(--muted)" },
    ".cm-tooltip": {
      background: "var(--surface)",
      border: "1px solid var(--rule)",
      borderRadius: "6px",
      boxShadow: "var(--shadow)",
    },
    ".cm-tooltip.cm-tooltip-autocomplete > ul": { font: "13px/24px var(--mono)", maxHeight: "18em", padding: "4px" },
    ".cm-tooltip.cm-tooltip-autocomplete > ul > li": { padding: "3px 8px", borderRadius: "4px" },
    ".cm-tooltip.cm-tooltip-autocomplete > ul > li[aria-selected]": { background: "var(--wash)", color: "inherit" },
    ".cm-completionMatchedText": { textDecoration: "none", color: "var(--good)" },
    ".cm-completionDetail": { color: "var(--muted)", fontStyle: "normal" },
    // The stock squiggle is an image at a data: address.
    ".cm-lintRange.cm-lintRange": { backgroundImage: "none", textDecoration: "underline wavy var(--bad)" },
  }),
];

interface Props {
  query: string;
  run: (query: string) => void;
  /** Whether it is a field of a form. It then has no button. */
  field?: boolean;
  /** Whether the query may hold a dashboard's variables, which the linter would take for mistakes. */
  template?: boolean;
  /** More buttons. */
  children?: ComponentChildren;
}

export function Editor({ query, run, field, template, children }: Props) {
  const host = useRef<HTMLDivElement>(null);
  const view = useRef<EditorView | null>(null);
  // The view is made once, and must not go on calling the first render's function.
  const latest = useRef(run);
  latest.current = run;
  const typed = () => view.current!.state.doc.toString().trim();
  const submit = () => {
    closeCompletion(view.current!);
    latest.current(typed());
    return true;
  };
  // Whatever the user goes on to click must act on the query that is shown.
  const submitChanges = () => typed() !== query && latest.current(typed());

  useLayoutEffect(() => {
    // In a shadow root CodeMirror styles itself without a <style> element, which the policy would refuse.
    const root = host.current!.attachShadow({ mode: "open" });
    view.current = new EditorView({
      root,
      parent: root,
      extensions: [
        promQL(!template),
        look,
        history(),
        closeBrackets(),
        bracketMatching(),
        EditorView.lineWrapping,
        placeholder("PromQL: Enter runs it, Tab completes, Shift+Enter starts a new line"),
        EditorView.contentAttributes.of({ "aria-label": "Query" }),
        keymap.of([
          { key: "Enter", run: submit, shift: insertNewlineAndIndent },
          { key: "Tab", run: acceptCompletion },
          ...completionKeys,
          ...closeBracketsKeymap,
          ...defaultKeymap,
          ...historyKeymap,
        ]),
      ],
    });
    if (!query && !field) view.current.focus();
    return () => {
      // Destroying the view takes its focus, which must not run the query on the next page.
      latest.current = () => {};
      view.current!.destroy();
    };
  }, []);

  useLayoutEffect(() => {
    const { doc } = view.current!.state;
    if (doc.toString().trim() !== query)
      view.current!.dispatch({ changes: { from: 0, to: doc.length, insert: query } });
  }, [query]);

  // A form gets the query only once the cursor leaves it.
  useLayoutEffect(() => {
    const guard = (e: Event) => field && typed() !== query && e.preventDefault();
    addEventListener("beforeunload", guard);
    return () => removeEventListener("beforeunload", guard);
  }, [query]);

  return (
    <div class="query">
      <div class="editor" ref={host} onFocusOut={submitChanges} />
      {children}
      {!field && (
        <button class="primary" onClick={submit}>
          Run
        </button>
      )}
    </div>
  );
}
