package rpc

import (
	"regexp"
	"strings"
)

var (
	// namedNode matches a node's id, and the URL that may follow it in brackets.
	namedNode = regexp.MustCompile(`\b(node|intake) [0-9a-f]{16}\b( \(https?://[^)\s]*\))?`)
	// socketAddress matches what package net says about the ends of a connection, before it says what went wrong.
	socketAddress = regexp.MustCompile(`\b((dial|read|write) tcp[46]?( \S+)?|lookup \S+( on \S+)?): `)
)

// Anonymize returns the text of an error or a cause as a tenant should see it: without the ids and addresses of
// nodes, which it can do nothing with. Logs and administrators' routes keep them.
func Anonymize(text string) string {
	// Every refusal of an overloaded node comes through here, and the expressions would be a sixth of its cost.
	if hasNodeID(text) {
		text = namedNode.ReplaceAllString(text, "a node")
	}
	if strings.Contains(text, " tcp") || strings.Contains(text, "lookup ") {
		text = socketAddress.ReplaceAllString(text, "")
	}
	return text
}

// hasNodeID reports whether the text has as many hexadecimal digits in a row as a node's id.
func hasNodeID(text string) bool {
	const idDigits = 16
	digits := 0
	for _, c := range []byte(text) {
		digits++
		if (c < '0' || c > '9') && (c < 'a' || c > 'f') {
			digits = 0
		}
		if digits == idDigits {
			return true
		}
	}
	return false
}
