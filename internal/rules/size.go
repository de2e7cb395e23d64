package rules

import (
	"reflect"
	"slices"
	"unsafe"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
)

const (
	// maxGroupBytes bounds the memory of one parsed group. Parsing stops there, so it bounds the work too.
	maxGroupBytes = 32 << 20
	// groupOverhead and ruleOverhead stand for what the catalog, the scheduler and the rule state keep beside the parsed group.
	groupOverhead = 4 << 10
	ruleOverhead  = 128
	// textCopies sets the least that a group is charged, even if it is all comments. Every node has the text,
	// and copies it several times more while it saves or sends the catalog.
	textCopies = 10
	// A matcher makes room in a map for each of its alternatives, even if they are equal. heapBytes cannot see a map's spare room.
	alternativeBytes = 64
)

// patternCharge stands for the work of compiling an expression's matchers. A rule does not keep
// the result, but the work is in proportion to its size, and a group's charge bounds the work too.
func patternCharge(expr parser.Expr) (bytes int) {
	for _, m := range slices.Concat(parser.ExtractSelectors(expr)...) {
		if m.Type == labels.MatchRegexp || m.Type == labels.MatchNotRegexp {
			bytes += heapBytes(m)
		}
	}
	return bytes * 2 / 3
}

// heapBytes estimates the memory that is reachable from a pointer.
//
// The text of a rule says little about this: the matcher =~"[a-p][a-p]" becomes a table of 256 strings.
// Walking the parsed value needs no knowledge of such cases, or of the libraries' next versions.
func heapBytes(pointer any) int {
	w := heapWalk{seen: make(map[unsafe.Pointer]struct{}, 56)} // About the objects of a small rule.
	w.visit(reflect.ValueOf(pointer))
	return w.bytes
}

type heapWalk struct {
	seen  map[unsafe.Pointer]struct{}
	bytes int
}

// charge counts an allocation, with what the allocator may add in rounding. It returns false if it was counted before.
func (w *heapWalk) charge(address unsafe.Pointer, size int) bool {
	if _, seen := w.seen[address]; seen || address == nil || size == 0 {
		return false
	}
	w.seen[address] = struct{}{}
	w.bytes += size + size/8 + 16
	return true
}

// visit counts what v refers to, but not v itself.
func (w *heapWalk) visit(v reflect.Value) {
	switch v.Kind() {
	case reflect.String:
		w.charge(v.UnsafePointer(), v.Len())
	case reflect.Pointer:
		if w.charge(v.UnsafePointer(), int(v.Type().Elem().Size())) {
			w.visit(v.Elem())
		}
	case reflect.Interface:
		if !v.IsNil() && v.Elem().Kind() != reflect.Pointer {
			w.bytes += int(v.Elem().Type().Size())
		}
		w.visit(v.Elem())
	case reflect.Struct:
		for i := range v.NumField() {
			w.visit(v.Field(i))
		}
	case reflect.Slice:
		w.visitSlice(v)
	case reflect.Map:
		w.visitMap(v)
	}
}

func (w *heapWalk) visitSlice(v reflect.Value) {
	element := v.Type().Elem()
	size := v.Cap() * int(element.Size())
	if element.Kind() == reflect.Int32 && size > 0 {
		// The runes of a compiled regular expression point into nodes of its syntax tree, and keep those alive.
		const syntaxNodeBytes = 112
		size += syntaxNodeBytes
	}
	if !w.charge(v.UnsafePointer(), size) || element.Kind() <= reflect.Complex128 {
		return
	}
	for i := range v.Len() {
		w.visit(v.Index(i))
	}
}

func (w *heapWalk) visitMap(v reflect.Value) {
	// A map has room for eight entries at least, and is less than half full when it has just grown.
	slots := max(8, v.Len()*7/3)
	if !w.charge(v.UnsafePointer(), slots*int(v.Type().Key().Size()+v.Type().Elem().Size()+1)) {
		return
	}
	for entry := v.MapRange(); entry.Next(); {
		w.visit(entry.Key())
		w.visit(entry.Value())
	}
}
