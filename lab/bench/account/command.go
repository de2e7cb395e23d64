package account

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"
)

// SampleCommand returns `tidemark-lab bench sample`.
func SampleCommand() *cobra.Command {
	var node, peer string
	cmd := &cobra.Command{
		Use:   "sample FILE.gz",
		Short: "Note every two seconds where this machine's time goes, and its node's metrics, until stopped",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			file, err := os.Create(args[0])
			if err != nil {
				return err
			}
			return errors.Join(keepSampling(cmd.Context(), cmp.Or(node, args[0]), node, peer, file), file.Close())
		},
	}
	cmd.Flags().StringVar(&node, "url", "", "this machine's node, if it has one, spelled as in the benchmark's --url")
	cmd.Flags().StringVar(&peer, "peer", "", "another machine's HOST:PORT, at which nothing need listen, to time the network's round trip")
	return cmd
}

// MergeCommand returns `tidemark-lab bench merge`.
func MergeCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "merge FILE...",
		Short: "Make one report from the --output of every --part, and the machines' samples",
		Long: `Prints, in Markdown, each phase's requests and what they waited for, when half, 90% and all of the
machines had caught up, and where their time went. Files that end in .gz are taken for samples.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			r, err := load(paths)
			if err == nil {
				r.w = cmd.OutOrStdout()
				r.print()
			}
			return err
		},
	}
}

func load(paths []string) (*report, error) {
	r := &report{}
	var machines []machine
	for _, path := range paths {
		if strings.HasSuffix(path, ".gz") {
			m, err := readSamples(path)
			if err != nil || len(m) == 0 {
				return nil, fmt.Errorf("%s has no samples of `bench sample`: %v", path, err)
			}
			machines = append(machines, m)
			continue
		}
		part, err := readPart(path)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		if slices.ContainsFunc(r.parts, func(p Part) bool {
			return p.Number == part.Number || p.Of != part.Of || !slices.Equal(p.Nodes, part.Nodes)
		}) {
			return nil, fmt.Errorf("%s repeats a part, or is from another run than the files before it", path)
		}
		r.parts = append(r.parts, part)
	}
	if len(r.parts) == 0 {
		return nil, errors.New("give the --output of at least one part")
	}
	slices.SortFunc(r.parts, func(a, b Part) int { return cmp.Compare(a.Number, b.Number) })
	r.nodes = make([]machine, len(r.parts[0].Nodes))
	for _, m := range machines {
		if node := slices.Index(r.parts[0].Nodes, m[0].Name); node >= 0 {
			r.nodes[node] = m
		} else {
			r.others = append(r.others, m)
		}
	}
	return r, nil
}

func readPart(path string) (Part, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return Part{}, err
	}
	var output struct{ Part *Part }
	if err := json.Unmarshal(text, &output); err != nil {
		return Part{}, err
	}
	if output.Part == nil {
		return Part{}, errors.New("it is not the --output of a benchmark with --part, which may be 1/1")
	}
	return *output.Part, nil
}
