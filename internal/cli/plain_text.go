package cli

import (
	"io"
	"strings"
	"unicode"
)

// oneLine makes text that others have chosen safe for a terminal. It replaces with spaces the characters that would move the
// cursor, change colours or reverse the text.
func oneLine(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.In(r, unicode.Cc, unicode.Bidi_Control, unicode.Zl, unicode.Zp) {
			return ' '
		}
		return r
	}, text)
}

// plainText is the commands' error stream, whose messages quote the cluster's answers. It passes each line through oneLine.
// It also indents all but the first line of a message, so that none can pass for a message of its own.
type plainText struct{ to io.Writer }

func (p plainText) Write(message []byte) (int, error) {
	text, endsLine := strings.CutSuffix(string(message), "\n")
	lines := strings.Split(text, "\n")
	for i, line := range lines {
		lines[i] = oneLine(line)
	}
	if text = strings.Join(lines, "\n  "); endsLine {
		text += "\n"
	}
	_, err := io.WriteString(p.to, text)
	return len(message), err
}
