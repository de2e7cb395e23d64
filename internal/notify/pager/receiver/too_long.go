package receiver

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/prometheus/alertmanager/config"
	"golang.org/x/net/html"
)

// These are Telegram's limits on a message's HTML, and on the text that it shows.
const telegramBytes, telegramRunes = 1 << 15, 4096

// fitTelegram turns HTML that is too long for Telegram into plain text, which the integration cuts. In the place of such
// HTML it would send an apology that names no alert. It reports whether it has changed anything.
func fitTelegram(settings config.Receiver, e expansion) (config.Receiver, expansion, bool) {
	if len(settings.TelegramConfigs) == 0 || settings.TelegramConfigs[0].ParseMode != "HTML" {
		return settings, e, false
	}
	fitted, tooLong := e, false
	fitted.Text = slices.Clone(e.Text)
	for i, markup := range e.HTML {
		fitted.Text[i] = textOf(markup)
		tooLong = tooLong || len(markup) > telegramBytes || utf8.RuneCountInString(fitted.Text[i]) > telegramRunes
	}
	if !tooLong {
		return settings, e, false
	}
	chat := new(*settings.TelegramConfigs[0])
	chat.ParseMode = ""
	settings.TelegramConfigs = append(settings.TelegramConfigs[:0:0], chat)
	return settings, fitted, true
}

func textOf(markup string) string {
	var text strings.Builder
	for tokens := html.NewTokenizer(strings.NewReader(markup)); ; {
		switch tokens.Next() {
		case html.ErrorToken:
			return text.String()
		case html.TextToken:
			text.Write(tokens.Text())
		}
	}
}

// A cutListener notes that an integration has cut its message, which it says only to its log.
type cutListener struct{ cut bool }

func (l *cutListener) Handle(_ context.Context, r slog.Record) error {
	l.cut = l.cut || strings.Contains(strings.ToLower(r.Message), "truncated")
	return nil
}

func (*cutListener) Enabled(context.Context, slog.Level) bool { return true }
func (l *cutListener) WithAttrs([]slog.Attr) slog.Handler     { return l }
func (l *cutListener) WithGroup(string) slog.Handler          { return l }
