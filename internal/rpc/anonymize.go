package rpc

import "regexp"

var (
	// namedNode matches a node's id, and the URL that may follow it in brackets.
	namedNode = regexp.MustCompile(`\b(node|intake) [0-9a-f]{16}\b( \(https?://[^)\s]*\))?`)
	// socketAddress matches what package net says about the ends of a connection, before it says what went wrong.
	socketAddress = regexp.MustCompile(`\b((dial|read|write) tcp[46]?( \S+)?|lookup \S+( on \S+)?): `)
)

// Anonymize returns the text of an error or a cause as a tenant should see it: without the ids and addresses of
// nodes, which it can do nothing with. Logs and administrators' routes keep them.
func Anonymize(text string) string {
	return socketAddress.ReplaceAllString(namedNode.ReplaceAllString(text, "a node"), "")
}
