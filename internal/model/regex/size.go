// Package regex bounds the work of regular expressions that tenants write.
//
// Neither Go's regexp nor Prometheus's matchers can be interrupted, so there are two bounds.
// Compiling is bounded by refusing a pattern whose Size is too large. Matching is not bounded
// in total, because its time also depends on the values, but it calls its context's Err method
// every few milliseconds, even within one value. There a query stops, or gives up its core.
package regex

import (
	"regexp/syntax"
	"strings"
	"unicode/utf8"
)

// Sizes are in steps. A step is about one instruction of a compiled pattern. Whatever
// else makes compiling slow is counted as the steps that would take as long.
const (
	// BytesPerStep is about the memory that a compiled pattern and one match take. Compiling takes
	// three times as much for a moment, so a node should compile no more large patterns at once than it has cores.
	BytesPerStep = 160
	// Small is the size up to which compiling costs no more than the rest of a small query.
	Small = 2000

	// Each thread of a match has room for every capturing group, so so many groups double the memory.
	capturesPerDoubling = 16
	// Parsing copies some of the pattern for each operator in a sequence, which makes it quadratic.
	bytesCopiedPerStep = 16
	// A class such as \pL is a table of hundreds of ranges.
	unicodeClassSteps = 200
	// Folding the case of a class such as [^/] visits each letter of Unicode.
	foldSteps, foldedLetters = 1000, 0x1e943
)

const operators = `\.+*?()[]{}^$`

// Size estimates the cost of regexp.Compile. Its own work is in proportion to
// limit: if the size is over that, it may return any number that is too.
func Size(pattern string, limit int) int {
	size, _ := measure(pattern, limit)
	return size
}

// MatcherSize is Size for labels.NewMatcher. That only splits a plain list of
// literals. Any other pattern it prints, which folds the case of each class.
func MatcherSize(pattern string, limit int) int {
	if !strings.ContainsAny(pattern, operators) {
		return len(pattern) / bytesCopiedPerStep
	}
	size, tree := measure(pattern, limit)
	if tree != nil {
		size += lettersInClasses(tree) * foldSteps / foldedLetters
	}
	return size
}

// measure returns no tree if the pattern is invalid, or too large to parse.
func measure(pattern string, limit int) (int, *syntax.Regexp) {
	size := parsingSteps(pattern)
	if size > limit {
		return size, nil
	}
	tree, err := syntax.Parse(pattern, syntax.Perl|syntax.DotNL)
	if err != nil {
		return size, nil
	}
	return size + runningSteps(tree, instructions(tree)), tree
}

// runningSteps weighs some of a pattern's instructions by the size of the threads that run them.
func runningSteps(tree *syntax.Regexp, count int) int {
	return count + count*tree.MaxCap()/capturesPerDoubling
}

// instructions counts with repetitions written out. Two characters of a literal count as one.
func instructions(re *syntax.Regexp) int {
	n := max(1, len(re.Rune)/2)
	for _, sub := range re.Sub {
		n += instructions(sub)
	}
	if re.Op == syntax.OpRepeat {
		n *= max(1, re.Min, re.Max)
	}
	return n
}

func lettersInClasses(re *syntax.Regexp) (n int) {
	for i := 0; re.Op == syntax.OpCharClass && i < len(re.Rune); i += 2 {
		n += max(0, min(int(re.Rune[i+1]), foldedLetters)-int(re.Rune[i]))
	}
	for _, sub := range re.Sub {
		n += lettersInClasses(sub)
	}
	return n
}

// parsingSteps bounds the cost of parsing from the text alone.
func parsingSteps(pattern string) int {
	steps := len(pattern) * (1 + longestSequence(pattern)) / bytesCopiedPerStep
	steps += (strings.Count(pattern, `\p`) + strings.Count(pattern, `\P`)) * unicodeClassSteps
	// With the flag i, the parser folds each range in a class, and one that ends outside ASCII may be wide.
	if _, classes, _ := strings.Cut(pattern, "["); strings.Contains(pattern, "(?") {
		for i := 1; i < len(classes); i++ {
			if classes[i-1] == '-' && (classes[i] == '\\' || classes[i] >= utf8.RuneSelf) {
				steps += foldSteps
			}
		}
	}
	return steps
}

// longestSequence counts the operators on the longest way through a pattern that takes
// one branch of each alternation. It is small for a list of any number of names.
func longestSequence(pattern string) int {
	type group struct{ before, longest int } // the counts at its start, and at the end of its longest branch
	open := []group{{}}
	n, longest := 0, 0
	for i := 0; i < len(pattern); i++ {
		innermost := &open[len(open)-1]
		switch c := pattern[i]; {
		case c == '|':
			innermost.longest = max(innermost.longest, n)
			n = innermost.before
		case c == '(':
			n++
			open = append(open, group{before: n})
		case c == ')' && len(open) > 1:
			n = max(n, innermost.longest)
			open = open[:len(open)-1]
		case c == '[' || c == '\\':
			length, ok := atomLength(pattern[i:])
			if !ok {
				return longest + countOperators(pattern[i:])
			}
			if c == '[' || isLetter(pattern[i+1]) {
				n++
			}
			i += length - 1
		case strings.IndexByte(operators, c) >= 0:
			n++
		}
		longest = max(longest, n)
	}
	return longest
}

func isLetter(c byte) bool { return c|0x20 >= 'a' && c|0x20 <= 'z' }

// atomLength measures the escape or the class that text begins with. It gives up on
// those whose end is harder to find: quoted text, and classes with a named class inside.
func atomLength(text string) (length int, ok bool) {
	if text[0] == '\\' {
		return 2, len(text) > 1 && text[1] != 'Q'
	}
	first := 1
	if strings.HasPrefix(text, "[^") {
		first++
	}
	for i := first; i < len(text) && !strings.HasPrefix(text[i:], "[:"); i++ {
		switch {
		case text[i] == '\\':
			i++
		case text[i] == ']' && i > first:
			return i + 1, true
		}
	}
	return 0, false
}

func countOperators(text string) (n int) {
	for i := range len(text) {
		if strings.IndexByte(operators, text[i]) >= 0 {
			n++
		}
	}
	return n
}
