package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/harborlight/tidemark/internal/release"
)

// Run executes a program's root command and returns its exit code. An interrupt
// cancels the command's context, and a second one ends the process at once.
func Run(root *cobra.Command) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)

	root.Version = release.Name()
	root.SilenceUsage = true
	root.SilenceErrors = true
	root.Args = cobra.ArbitraryArgs
	root.RunE = suggestCommand
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return misuse("%w; %s --help lists the flags", err, cmd.CommandPath())
	})

	err := root.ExecuteContext(ctx)
	if err == nil {
		return 0
	}
	fmt.Fprintf(plainText{os.Stderr}, "%s: %v\n", root.Name(), err)
	if exit, ok := errors.AsType[*Exit](err); ok {
		return exit.Code
	}
	return Failed
}

// suggestCommand runs when the arguments name none of the program's commands.
func suggestCommand(root *cobra.Command, args []string) error {
	if len(args) == 0 {
		return root.Help()
	}
	root.SuggestionsMinimumDistance = 2
	suggestions := append(root.SuggestionsFor(args[0]), "--help")
	return misuse("there is no command %q; try: %s %s", args[0], root.Name(), suggestions[0])
}
