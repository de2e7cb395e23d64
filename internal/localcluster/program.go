package localcluster

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"time"
)

// StartProgram runs a program that goes with a cluster, such as a load balancer, and waits until readyURL answers 200.
// The program's output is added to the file at logPath. stop kills it, and on Linux so does the end of its owner.
func StartProgram(ctx context.Context, logPath, readyURL string, argv ...string) (stop func(), err error) {
	log, err := os.OpenFile(logPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Stdout = log
	cmd.Stderr = log
	cmd.SysProcAttr = dieWithParent()
	started := make(chan error)
	exited := make(chan struct{})
	go func() {
		runtime.LockOSThread() // as in Node.tend
		defer close(exited)
		started <- cmd.Start()
		_ = cmd.Wait() // The log says why it ended.
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	stop = func() {
		_ = cmd.Process.Kill() // It fails only if the process has ended already.
		<-exited
	}
	for !answers(readyURL) {
		select {
		case <-exited:
			return nil, fmt.Errorf("%s has ended; see %s", argv[0], logPath)
		case <-ctx.Done():
			stop()
			return nil, fmt.Errorf("%s is not ready; see %s: %w", argv[0], logPath, ctx.Err())
		case <-time.After(50 * time.Millisecond):
		}
	}
	return stop, nil
}

func answers(url string) bool {
	resp, err := (&http.Client{Timeout: 2 * time.Second}).Get(url)
	if err != nil {
		return false
	}
	resp.Body.Close()
	return resp.StatusCode == http.StatusOK
}
