package bench

import (
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/harborlight/tidemark/lab/agents"
)

// showProgress draws a bar on a terminal, or writes a line now and then to anything else,
// until stop is called. status returns the fraction that is done, and a few words.
func showProgress(w io.Writer, name string, status func() (float64, string)) (stop func()) {
	every := 15 * time.Second
	before := ""
	after := "\n"
	if file, ok := w.(*os.File); ok {
		if info, err := file.Stat(); err == nil && info.Mode()&os.ModeCharDevice != 0 {
			every = time.Second
			before = "\r\x1b[K"
			after = ""
		}
	}
	draw := func(end string) {
		const width = 24
		done, words := status()
		done = min(max(done, 0), 1)
		bar := strings.Repeat("#", int(done*width))
		fmt.Fprintf(w, "%s%s %-16s [%-*s] %3.0f%%  %s%s", before, time.Now().Format(time.TimeOnly), name, width, bar, done*100, words, end)
	}

	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		for agents.Sleep(ctx, every) {
			draw(after)
		}
		draw("\n")
	}()
	return func() {
		cancel()
		<-stopped
	}
}
