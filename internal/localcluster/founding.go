package localcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"
)

// hasInit reports whether a program has "tidemark init". Releases before 0.3.0 found their cluster by --expect instead.
func hasInit(binary string) bool { return strings.Contains(helpOfInit(binary), "tidemark init") }

func helpOfInit(binary string) string {
	help, _ := exec.Command(binary, "init", "--help").Output() // Start reports a program that does not run.
	return string(help)
}

// isNew reports whether no node's disk has been part of a cluster.
func (c *Cluster) isNew() bool {
	return !slices.ContainsFunc(c.Nodes, func(n *Node) bool {
		_, err := os.Stat(filepath.Join(n.Data, "catalog"))
		return err == nil
	})
}

// Init founds a cluster of the running nodes, whose disks must be empty, and waits until all are ready.
func (c *Cluster) Init(ctx context.Context) error {
	running := slices.DeleteFunc(slices.Clone(c.Nodes), func(n *Node) bool { return !n.wanted() })
	if len(running) == 0 {
		return errors.New("no node is running")
	}
	// Waiting for the nodes meanwhile notices one that has ended, for which the command would wait in vain.
	steps, ctx := errgroup.WithContext(ctx)
	steps.Go(func() error { return c.awaitNodes(ctx) })
	steps.Go(func() (err error) {
		c.ID, err = running[0].runInit(ctx, len(running))
		return err
	})
	return steps.Wait()
}

func (n *Node) runInit(ctx context.Context, nodes int) (id string, err error) {
	cmd := exec.CommandContext(ctx, n.Command[0], "init", "--url", n.URL, "--nodes", strconv.Itoa(nodes), "--wait", "1h")
	// Another cluster on this machine may have had these ports.
	if strings.Contains(helpOfInit(n.Command[0]), "--beside") {
		cmd.Args = append(cmd.Args, "--beside")
	}
	cmd.Env = append(n.environment(), "TIDEMARK_TOKEN="+n.adminToken())
	var complaint strings.Builder
	cmd.Stderr = &complaint
	printed, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("tidemark init: %w: %s", err, &complaint)
	}
	return strings.TrimSpace(string(printed)), nil
}

// adminToken returns the node's --admin-token, from its command or else its environment.
func (n *Node) adminToken() (token string) {
	for _, variable := range n.environment() {
		if value, ok := strings.CutPrefix(variable, "TIDEMARK_ADMIN_TOKEN="); ok {
			token = value
		}
	}
	flags := pflag.NewFlagSet("serve", pflag.ContinueOnError)
	flags.ParseErrorsAllowlist.UnknownFlags = true
	flags.StringVar(&token, "admin-token", token, "")
	_ = flags.Parse(n.Command) // The node reports any mistake itself.
	return token
}

// giveID adds --cluster-id to every node's command for its next start, as an operator does once --join no longer names
// all members. A node can then return with an empty disk though its seeds have lost theirs, or have left.
func (c *Cluster) giveID() {
	for _, n := range c.Nodes {
		if c.ID != "" {
			n.setFlag("--cluster-id", c.ID)
		}
	}
}

// invite restarts a cluster's only node with a --join that names a newcomer, since it lets nobody join otherwise.
func (n *Node) invite(newcomer *Node) error {
	n.setFlag("--join", n.Peer+","+newcomer.Peer)
	if !n.Running() {
		return nil
	}
	n.Stop()
	return n.Start()
}

func (n *Node) setFlag(name, value string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	command := slices.Clone(n.Command)
	if i := slices.Index(command, name); i >= 0 {
		command[i+1] = value
	} else {
		command = slices.Insert(command, slices.Index(command, "serve")+1, name, value)
	}
	n.Command = command
}
