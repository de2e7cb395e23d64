package rules

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"net/url"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"text/template/parse"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/template"

	"github.com/harborlight/tidemark/internal/model/link"
	"github.com/harborlight/tidemark/internal/model/regex"
)

// Templates are tenants' programs, run on shared nodes, and text/template can't
// be interrupted. So a template is rewritten to pass every value that it makes
// through a meter, which ends it when it has used its allowance.
const (
	maxTemplateBytes   = 16 << 10
	maxTemplateArgs    = 32
	maxTemplateSteps   = 10_000
	maxTemplateText    = 256 << 10 // all strings made in one expansion, intermediate ones too
	maxTemplatePattern = 1024
	maxWindowQueries   = 1000 // by the templates of one rule

	meterFunc = "tidemarkMeter"
	preamble  = "{{$labels := .Labels}}{{$externalLabels := .ExternalLabels}}{{$externalURL := .ExternalURL}}{{$value := .Value}}"
)

var valueWords = regexp.MustCompile(`\$value\b|\.Value\b|[{(| ](query|now)\b`)

var plainVerb = regexp.MustCompile(`^([-+# .*0-9]|\[\d+\])*[a-zA-Z]`)

var errTemplateLimit = errors.New("the template does too much work")

// A field is a label or an annotation of an alerting rule.
type field struct {
	name string
	// pieces make up a value that holds nothing but text, $value and $labels.name.
	pieces []piece
	// program is any other value, metered.
	program string
	// printsValue is set if the text may differ with each value of the sample, and not only choose among a few.
	printsValue bool
}

type piece struct {
	text, label string
	value       bool
}

// A fieldCache holds the templates of one group. The group's labels, and YAML's aliases, can give each rule the same ones.
type fieldCache map[labels.Label]*cachedField

type cachedField struct {
	field
	validated bool
}

func (c fieldCache) compile(ls labels.Labels) (fields []field, _ error) {
	err := ls.Validate(func(l labels.Label) error {
		if c[l] == nil {
			f, err := compileField(l.Name, l.Value)
			if err != nil {
				return fmt.Errorf("%q: %w", l.Name, err)
			}
			c[l] = &cachedField{field: f, validated: f.program == "" && model.UTF8Validation.IsValidLabelName(l.Name)}
		}
		fields = append(fields, c[l].field)
		return nil
	})
	return fields, err
}

// dropValidated deletes the compiled fields that call no function, or were validated before. The caller is to validate the rest.
func (c fieldCache) dropValidated(written map[string]string) {
	for name, text := range written {
		f := c[labels.Label{Name: name, Value: text}]
		if f.validated {
			delete(written, name)
		}
		f.validated = true
	}
}

func compileField(name, text string) (field, error) {
	if len(text) > maxTemplateBytes {
		return field{}, fmt.Errorf("is longer than %d bytes", maxTemplateBytes)
	}
	if !strings.Contains(text, "{{") {
		return field{name: name, pieces: []piece{{text: text}}}, nil
	}
	main, trees := parse.New(""), map[string]*parse.Tree{}
	main.Mode = parse.SkipFuncCheck
	if _, err := main.Parse(preamble+text, "", "", trees); err != nil {
		return field{}, err
	}
	if pieces, ok := simplify(main.Root.Nodes[strings.Count(preamble, "{{"):]); ok {
		return field{name: name, pieces: pieces, printsValue: slices.ContainsFunc(pieces, func(p piece) bool { return p.value })}, nil
	}
	printsValue := usesValue(main.Root.Nodes[strings.Count(preamble, "{{"):])
	var w rewriter
	w.list(main.Root)
	for defined, tree := range trees {
		if tree != main {
			fmt.Fprintf(&w, "{{define %q}}", defined)
			w.list(tree.Root)
			w.WriteString("{{end}}")
		}
	}
	return field{name: name, program: w.String(), printsValue: printsValue}, w.err
}

// usesValue reports whether a template mentions the value, a query or the time anywhere but in the condition of an "if".
func usesValue(nodes []parse.Node) bool {
	return slices.ContainsFunc(nodes, func(node parse.Node) bool {
		switch n := node.(type) {
		case *parse.TextNode:
			return false
		case *parse.IfNode:
			return usesValue(n.List.Nodes) || (n.ElseList != nil && usesValue(n.ElseList.Nodes))
		}
		return valueWords.MatchString(node.String())
	})
}

// simplify recognises the templates that nearly all rules have, which need no interpreter.
func simplify(nodes []parse.Node) (pieces []piece, ok bool) {
	for _, node := range nodes {
		if text, ok := node.(*parse.TextNode); ok {
			pieces = append(pieces, piece{text: string(text.Text)})
			continue
		}
		action, ok := node.(*parse.ActionNode)
		if !ok || len(action.Pipe.Decl) > 0 || len(action.Pipe.Cmds) != 1 || len(action.Pipe.Cmds[0].Args) != 1 {
			return nil, false
		}
		switch v, ok := action.Pipe.Cmds[0].Args[0].(*parse.VariableNode); {
		case ok && len(v.Ident) == 1 && v.Ident[0] == "$value":
			pieces = append(pieces, piece{value: true})
		case ok && len(v.Ident) == 2 && v.Ident[0] == "$labels":
			pieces = append(pieces, piece{label: v.Ident[1]})
		default:
			return nil, false
		}
	}
	return pieces, true
}

// A rewriter prints a template with the meter after every command and in every block.
type rewriter struct {
	strings.Builder
	err error
}

func (w *rewriter) list(list *parse.ListNode) {
	w.text("")
	for _, node := range list.Nodes {
		switch n := node.(type) {
		case *parse.TextNode:
			w.text(string(n.Text))
		case *parse.ActionNode:
			w.action("", n.Pipe)
		case *parse.IfNode:
			w.branch("if ", &n.BranchNode)
		case *parse.WithNode:
			w.branch("with ", &n.BranchNode)
		case *parse.RangeNode:
			w.branch("range ", &n.BranchNode)
		case *parse.TemplateNode:
			w.action("template "+strconv.Quote(n.Name)+" ", n.Pipe)
		default:
			w.WriteString(n.String())
		}
	}
}

func (w *rewriter) text(s string) { fmt.Fprintf(w, "{{%s %q}}", meterFunc, s) }

func (w *rewriter) branch(keyword string, n *parse.BranchNode) {
	w.action(keyword, n.Pipe)
	w.list(n.List)
	if n.ElseList != nil {
		w.WriteString("{{else}}")
		w.list(n.ElseList)
	}
	w.WriteString("{{end}}")
}

func (w *rewriter) action(keyword string, pipe *parse.PipeNode) {
	if pipe == nil {
		w.WriteString("{{" + keyword + "}}")
		return
	}
	w.meter(pipe)
	w.WriteString("{{" + keyword + pipe.String() + "}}")
}

func (w *rewriter) meter(pipe *parse.PipeNode) {
	metered := &parse.CommandNode{Args: []parse.Node{parse.NewIdentifier(meterFunc)}}
	var commands []*parse.CommandNode
	for _, command := range pipe.Cmds {
		if len(command.Args) > maxTemplateArgs {
			w.err = fmt.Errorf("calls a function with more than %d arguments", maxTemplateArgs-1)
		}
		for _, arg := range command.Args {
			if chain, ok := arg.(*parse.ChainNode); ok {
				arg = chain.Node
			}
			if inner, ok := arg.(*parse.PipeNode); ok {
				w.meter(inner)
			}
		}
		commands = append(commands, command, metered)
	}
	pipe.Cmds = commands
}

// External is what a tenant's templates know of their surroundings.
type External struct {
	// Site gives $externalURL, graphLink and tableLink.
	Site link.Site
	// Labels is $externalLabels.
	Labels map[string]string
}

// An expander expands the fields of one rule in one window.
type expander struct {
	store    Querier
	external External
	at       int64
	queries  int
	// ofGroup are the external labels of the rule's group.
	ofGroup labels.Labels
	// wait is why a template's query could not be answered yet.
	wait error
}

// within sets the rule whose fields are expanded, and returns a sample as that rule's templates see it.
func (e *expander) within(r *Rule, s promql.Sample) promql.Sample {
	e.ofGroup = r.external
	return withoutExternalLabels(s, r.external)
}

// externalLabels returns $externalLabels: the tenant's, and over them the group's.
func (e *expander) externalLabels() map[string]string {
	all := map[string]string{}
	maps.Copy(all, e.external.Labels)
	maps.Copy(all, e.ofGroup.Map())
	return all
}

// expandLabel leaves the time out of links, because a label that changed with each window would make a new alert each time.
func (e *expander) expandLabel(ctx context.Context, f field, s promql.Sample) string {
	return e.expand(ctx, f, s, 0)
}

func (e *expander) expandAnnotation(ctx context.Context, f field, s promql.Sample) string {
	return e.expand(ctx, f, s, e.at)
}

// expand returns the field's value for a sample. As in Prometheus, a template
// that fails gives its error as the value, so that the alert is not lost.
func (e *expander) expand(ctx context.Context, f field, s promql.Sample, linkTime int64) string {
	text, err := e.run(ctx, f, s, linkTime)
	if err != nil {
		return fmt.Sprintf("<error expanding template: %s>", clip(err))
	}
	return text
}

func (e *expander) run(ctx context.Context, f field, s promql.Sample, linkTime int64) (string, error) {
	if f.program == "" {
		return join(f.pieces, s)
	}
	site := e.external.Site
	base, err := url.Parse(site.Base())
	if err != nil {
		return "", err
	}
	data := template.AlertTemplateData(s.Metric.Map(), e.externalLabels(), site.Base(), s)
	t := template.NewTemplateExpander(ctx, f.program, f.name, data, model.Time(e.at), e.query, base, nil)
	m := &meter{steps: maxTemplateSteps, bytes: maxTemplateText}
	t.Funcs(map[string]any{
		meterFunc: m.pass, "printf": m.printf, "match": m.match, "reReplaceAll": m.replace,
		"graphLink": func(expr string) string { return site.Graph(expr, linkTime) },
		"tableLink": func(expr string) string { return site.Table(expr, linkTime) },
	})
	text, err := t.Expand()
	if errors.Is(err, errTemplateLimit) {
		return "", errTemplateLimit
	}
	// Prometheus's links are relative, so templates that were written for it put $externalURL before them.
	return strings.ReplaceAll(text, site.Base()+site.Base(), site.Base()), err
}

func join(pieces []piece, s promql.Sample) (string, error) {
	var b strings.Builder
	for _, p := range pieces {
		switch {
		case p.label != "":
			b.WriteString(s.Metric.Get(p.label))
		case p.value && s.H != nil:
			b.WriteString(s.H.String())
		case p.value:
			fmt.Fprint(&b, s.F)
		default:
			b.WriteString(p.text)
		}
		if b.Len() > maxTemplateText {
			return "", errTemplateLimit
		}
	}
	return b.String(), nil
}

// A meter is what one expansion may still use. It also stands in for the
// functions that can do much more work than the size of their arguments suggests.
type meter struct{ steps, bytes int }

func (m *meter) take(steps, bytes int) error {
	m.steps -= steps
	m.bytes -= bytes
	if m.steps < 0 || m.bytes < 0 {
		return errTemplateLimit
	}
	return nil
}

func (m *meter) pass(v any) (any, error) { return v, m.take(1, weigh(v)) }

func (m *meter) printf(format string, args ...any) (string, error) {
	const maxWidth = 999
	heaviest, largest := 0, 0
	for _, arg := range args {
		heaviest = max(heaviest, weigh(arg))
		if v := reflect.ValueOf(arg); v.CanInt() || v.CanUint() {
			largest = max(largest, widest(fmt.Sprintf("%d", arg)))
		}
	}
	// Each verb may print the heaviest argument, and pad each byte of a composite one.
	worst := 0
	for spec := range verbSpecs(format) {
		width := widest(spec)
		if strings.Contains(spec, "*") {
			width = max(width, largest)
		}
		if width > maxWidth {
			return "", errTemplateLimit
		}
		worst += heaviest * (1 + width)
	}
	if worst > 64*maxTemplateText {
		return "", errTemplateLimit
	}
	return fmt.Sprintf(format, args...), nil
}

// verbSpecs yields the flags, width and precision of each verb of a format. What follows "%%" is text. After a
// malformed verb, fmt may pair the percent signs otherwise, so from there on each counts as beginning a verb.
func verbSpecs(format string) iter.Seq[string] {
	return func(yield func(string) bool) {
		wellFormed := true
		for _, rest, found := strings.Cut(format, "%"); found; _, rest, found = strings.Cut(rest, "%") {
			if wellFormed && strings.HasPrefix(rest, "%") {
				rest = rest[1:]
				continue
			}
			wellFormed = wellFormed && plainVerb.MatchString(rest)
			if !yield(rest[:len(rest)-len(strings.TrimLeft(rest, "+-# .*[]0123456789"))]) {
				return
			}
		}
	}
}

// widest returns the largest number in a printf verb.
func widest(spec string) (n int) {
	for digits := range strings.FieldsFuncSeq(spec, func(r rune) bool { return r < '0' || r > '9' }) {
		v, _ := strconv.Atoi(digits) // saturates
		n = max(n, v)
	}
	return n
}

func (m *meter) compile(pattern, text string) (*regexp.Regexp, error) {
	if len(pattern) > maxTemplatePattern {
		return nil, errTemplateLimit
	}
	size := regex.Size(pattern, 16*maxTemplateSteps)
	if err := m.take(size/16+size*len(text)/1024, 0); err != nil {
		return nil, err
	}
	return regexp.Compile(pattern)
}

func (m *meter) match(pattern, text string) (bool, error) {
	re, err := m.compile(pattern, text)
	return err == nil && re.MatchString(text), err
}

func (m *meter) replace(pattern, with, text string) (string, error) {
	re, err := m.compile(pattern, text)
	if err != nil {
		return "", err
	}
	// Finding all matches may take quadratic time, and each may add the whole replacement.
	if err := m.take(len(text)*(len(text)+len(with))/16384, 0); err != nil {
		return "", err
	}
	if len(text)*len(with) > 16*maxTemplateText {
		return "", errTemplateLimit
	}
	return re.ReplaceAllString(text, with), nil
}

// weigh estimates the bytes that a value takes when printed. Pointers print as addresses.
func weigh(v any) int { return weighValue(reflect.ValueOf(v), 0) }

func weighValue(v reflect.Value, depth int) int {
	const word, maxDepth = 8, 8
	size := word
	switch kind := v.Kind(); {
	case depth > maxDepth:
		return maxTemplateText + 1
	case kind == reflect.String:
		return v.Len()
	case kind == reflect.Interface, kind == reflect.Pointer && depth == 0:
		return weighValue(v.Elem(), depth+1)
	case kind == reflect.Slice:
		return word * v.Len()
	case kind == reflect.Struct:
		for i := range v.NumField() {
			size += weighValue(v.Field(i), depth+1)
		}
	case kind == reflect.Map:
		for it := v.MapRange(); it.Next() && size <= maxTemplateText; {
			size += word + weighValue(it.Key(), depth) + weighValue(it.Value(), depth)
		}
	}
	return size
}

func (e *expander) query(ctx context.Context, expr string, _ time.Time) (promql.Vector, error) {
	e.queries++
	if e.queries > maxWindowQueries {
		return nil, errTemplateLimit
	}
	prepared, err := prepareWithin(expr, e.ofGroup)
	if err != nil || e.wait != nil {
		return nil, cmp.Or(err, e.wait)
	}
	vector, err := instant(ctx, e.store, prepared, e.at)
	if err != nil && !isFault(err) {
		e.wait = err
	}
	for i, s := range vector {
		vector[i] = withoutExternalLabels(s, e.ofGroup)
	}
	return vector, err
}
