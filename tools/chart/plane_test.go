//go:build kubernetes

package chart

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/tools/clientcmd"
)

// waitLimit bounds every wait for something that must happen. It is no measure of speed.
const waitLimit = 3 * time.Minute

func eventually(t *testing.T, check func(t *assert.CollectT)) {
	t.Helper()
	require.EventuallyWithT(t, check, waitLimit, 250*time.Millisecond)
}

func freeAddress(ip string) string {
	l, err := net.Listen("tcp", ip+":0")
	if err != nil {
		panic(err)
	}
	defer l.Close()
	return l.Addr().String()
}

// A plane is etcd, and Kubernetes's API server, scheduler and controller manager, all on loopback.
type plane struct {
	*kubernetes.Clientset
	t        *testing.T
	dir, bin string
}

func (p *plane) path(name string) string { return filepath.Join(p.dir, name) }

// launch starts a program that ends with the test. It shows the end of the program's log if that fails.
func (p *plane) launch(name string, cmd *exec.Cmd) error {
	log, err := os.OpenFile(p.path(name+".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd.Stdout, cmd.Stderr = log, log
	if err := cmd.Start(); err != nil {
		return err
	}
	p.t.Cleanup(func() {
		_ = cmd.Process.Kill()
		_, _ = cmd.Process.Wait()
		if text, _ := os.ReadFile(log.Name()); p.t.Failed() {
			p.t.Logf("the log of %s ends with:\n%s", name, text[max(0, len(text)-600):])
		}
	})
	return nil
}

func startPlane(t *testing.T) *plane {
	bin, err := filepath.Abs("../../bin")
	require.NoError(t, err)
	p := &plane{t: t, dir: t.TempDir(), bin: bin}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	der, err := x509.MarshalECPrivateKey(key)
	require.NoError(t, err)
	etcd, peer, api, token := "http://"+freeAddress("127.0.0.1"), "http://"+freeAddress("127.0.0.1"), freeAddress("127.0.0.1"), rand.Text()
	for name, text := range map[string]string{
		"key":    string(pem.EncodeToMemory(&pem.Block{Type: "EC PRIVATE KEY", Bytes: der})),
		"tokens": token + ",admin,admin,system:masters\n",
		"config": fmt.Sprintf(`
kind: Config
apiVersion: v1
current-context: c
contexts: [{name: c, context: {cluster: c, user: u}}]
users: [{name: u, user: {token: %s}}]
clusters: [{name: c, cluster: {server: "https://%s", insecure-skip-tls-verify: true}}]`, token, api),
	} {
		require.NoError(t, os.WriteFile(p.path(name), []byte(text), 0o600))
	}
	start := func(name string, args ...string) {
		require.NoError(t, p.launch(name, exec.Command(filepath.Join(bin, "kubernetes/bin", name), args...)))
	}
	start("etcd", "--data-dir", p.path("etcd"), "--listen-client-urls", etcd, "--advertise-client-urls", etcd,
		"--listen-peer-urls", peer, "--initial-advertise-peer-urls", peer, "--initial-cluster", "default="+peer)
	start("kube-apiserver", "--etcd-servers", etcd, "--cert-dir", p.dir, "--token-auth-file", p.path("tokens"),
		"--bind-address=127.0.0.1", "--advertise-address=127.0.0.1", "--secure-port", strings.TrimPrefix(api, "127.0.0.1:"),
		"--service-account-key-file", p.path("key"), "--service-account-signing-key-file", p.path("key"), "--service-account-issuer=test",
		"--endpoint-reconciler-type=none", "--service-cluster-ip-range=10.0.0.0/24", "--disable-admission-plugins=TaintNodesByCondition")
	config, err := clientcmd.BuildConfigFromFlags("", p.path("config"))
	require.NoError(t, err)
	config.QPS = -1
	p.Clientset = kubernetes.NewForConfigOrDie(config)
	eventually(t, func(c *assert.CollectT) {
		require.NoError(c, p.RESTClient().Get().AbsPath("/readyz").Do(t.Context()).Error())
	})
	common := []string{"--kubeconfig", p.path("config"), "--secure-port=0", "--leader-elect=false"}
	start("kube-scheduler", common...)
	start("kube-controller-manager", append(common,
		"--controllers=statefulset,garbagecollector,serviceaccount,persistentvolume-binder,pvc-protection,disruption")...)
	return p
}

// sh runs a command line with helm and kubectl at hand.
func (p *plane) sh(line string) (string, error) {
	cmd := exec.Command("sh", "-ec", line)
	cmd.Env = []string{"HOME=" + p.dir, "KUBECONFIG=" + p.path("config"), "PATH=" + p.bin + ":" + p.bin + "/kubernetes/bin:" + os.Getenv("PATH")}
	out, err := cmd.CombinedOutput()
	return string(out), err
}

func (p *plane) must(line string) string {
	p.t.Helper()
	out, err := p.sh(line)
	require.NoError(p.t, err, "%s\n%s", line, out)
	return out
}
