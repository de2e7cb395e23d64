//go:build kubernetes

package chart

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"time"

	core "k8s.io/api/core/v1"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
)

// A kubelet stands in for those of all machines, and for a provisioner of volumes. It runs each pod as a process, with
// the arguments and the environment of its specification. Mounts become folders, and names become addresses on loopback.
type kubelet struct {
	*plane
	network string

	mu sync.Mutex
	// addresses has one for each pod's name and port, which outlasts the pod as its name in DNS would.
	addresses map[[2]string]string
	running   map[types.UID]*process
}

type process struct {
	*exec.Cmd
	name, zone      string
	ended           chan struct{}
	ready, stopping bool
}

func startKubelet(p *plane) *kubelet {
	k := &kubelet{
		plane: p, network: fmt.Sprintf("127.%d.%d.", 1+rand.IntN(250), rand.IntN(250)),
		addresses: map[[2]string]string{}, running: map[types.UID]*process{},
	}
	var loop sync.WaitGroup
	p.t.Cleanup(loop.Wait)
	loop.Go(func() {
		for ctx := p.t.Context(); ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
			// A call that fails, or meets another's change, is made again in the next round.
			_ = k.provision(ctx)
			if pods, err := k.CoreV1().Pods("default").List(ctx, meta.ListOptions{}); err == nil {
				for _, pod := range pods.Items {
					_ = k.tend(ctx, &pod)
				}
			}
		}
	})
	return k
}

func (k *kubelet) address(pod, port string) string {
	k.mu.Lock()
	defer k.mu.Unlock()
	key := [2]string{pod, port}
	if k.addresses[key] == "" {
		k.addresses[key] = freeAddress(fmt.Sprint(k.network, len(k.addresses)+1))
	}
	return k.addresses[key]
}

func (k *kubelet) each(f func(*process)) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, p := range k.running {
		f(p)
	}
}

func (k *kubelet) provision(ctx context.Context) error {
	claims, err := k.CoreV1().PersistentVolumeClaims("default").List(ctx, meta.ListOptions{})
	if err != nil {
		return err
	}
	for _, c := range claims.Items {
		if c.Spec.VolumeName == "" {
			_, err = k.CoreV1().PersistentVolumes().Create(ctx, &core.PersistentVolume{
				ObjectMeta: meta.ObjectMeta{Name: string(c.UID)},
				Spec: core.PersistentVolumeSpec{
					Capacity: c.Spec.Resources.Requests, AccessModes: c.Spec.AccessModes, StorageClassName: *c.Spec.StorageClassName,
					ClaimRef:               &core.ObjectReference{Namespace: c.Namespace, Name: c.Name, UID: c.UID},
					PersistentVolumeSource: core.PersistentVolumeSource{HostPath: &core.HostPathVolumeSource{Path: k.path(string(c.UID))}},
				},
			}, meta.CreateOptions{})
		}
	}
	return err
}

// tend starts a pod that has been scheduled, stops one that has been deleted, and reports whether it is ready.
func (k *kubelet) tend(ctx context.Context, pod *core.Pod) error {
	k.mu.Lock()
	p := k.running[pod.UID]
	k.mu.Unlock()
	switch {
	case pod.Spec.NodeName == "":
		return nil
	case p == nil && pod.DeletionTimestamp == nil:
		return k.start(ctx, pod)
	case pod.DeletionTimestamp != nil && (p == nil || p.hasEnded()):
		k.mu.Lock()
		delete(k.running, pod.UID)
		k.mu.Unlock()
		return k.CoreV1().Pods(pod.Namespace).Delete(ctx, pod.Name, meta.DeleteOptions{GracePeriodSeconds: new(int64), Preconditions: &meta.Preconditions{UID: &pod.UID}})
	case pod.DeletionTimestamp != nil && !p.stopping:
		p.stopping = true
		_ = p.Process.Signal(syscall.SIGTERM)
	}
	probe, ready := http.Client{Timeout: time.Second}, core.ConditionFalse
	if answer, err := probe.Get("http://" + k.address(pod.Name, "9400") + pod.Spec.Containers[0].ReadinessProbe.HTTPGet.Path); err == nil {
		if answer.Body.Close(); answer.StatusCode == http.StatusOK {
			ready = core.ConditionTrue
		}
	}
	k.mu.Lock()
	p.ready = ready == core.ConditionTrue
	k.mu.Unlock()
	if c := pod.Status.Conditions; len(c) == 1 && c[0].Type == core.PodReady && c[0].Status == ready {
		return nil
	}
	pod.Status.Phase, pod.Status.Conditions = core.PodRunning, []core.PodCondition{{Type: core.PodReady, Status: ready, LastTransitionTime: meta.Now()}}
	_, err := k.CoreV1().Pods(pod.Namespace).UpdateStatus(ctx, pod, meta.UpdateOptions{})
	return err
}

func (p *process) hasEnded() bool {
	select {
	case <-p.ended:
		return true
	default:
		return false
	}
}

var (
	peerName = regexp.MustCompile(`([\w-]+)\.[\w-]+-peers:9500`)
	ownPort  = regexp.MustCompile(`=:(\d+)$`)
)

func (k *kubelet) start(ctx context.Context, pod *core.Pod) error {
	container, replacements := pod.Spec.Containers[0], []string{"$(POD)", pod.Name}
	for _, mount := range container.VolumeMounts {
		folder, err := k.mount(ctx, pod, mount.Name)
		if err != nil {
			return err
		}
		replacements = append(replacements, "="+mount.MountPath, "="+folder)
	}
	localize := func(text string) string {
		text = strings.NewReplacer(replacements...).Replace(text)
		text = peerName.ReplaceAllStringFunc(text, func(name string) string { return k.address(name[:strings.Index(name, ".")], "9500") })
		return ownPort.ReplaceAllStringFunc(text, func(port string) string { return "=" + k.address(pod.Name, port[2:]) })
	}
	p := &process{Cmd: exec.Command(filepath.Join(k.bin, "tidemark-faults")), name: pod.Name, ended: make(chan struct{})}
	for _, arg := range container.Args {
		p.Args = append(p.Args, localize(arg))
	}
	for _, variable := range container.Env {
		value, err := k.valueOf(ctx, pod, variable)
		if err != nil {
			return err
		}
		p.Env = append(p.Env, localize(variable.Name+"="+value))
	}
	machine, err := k.CoreV1().Nodes().Get(ctx, pod.Spec.NodeName, meta.GetOptions{})
	if err != nil {
		return err
	}
	p.zone = machine.Labels[core.LabelTopologyZone]
	if err := k.launch(pod.Name, p.Cmd); err != nil {
		return err
	}
	go func() {
		_ = p.Wait()
		close(p.ended)
	}()
	k.mu.Lock()
	defer k.mu.Unlock()
	k.running[pod.UID] = p
	return nil
}

func (k *kubelet) mount(ctx context.Context, pod *core.Pod, name string) (folder string, _ error) {
	for _, volume := range pod.Spec.Volumes {
		switch {
		case volume.Name != name:
		case volume.Secret != nil:
			secret, err := k.CoreV1().Secrets(pod.Namespace).Get(ctx, volume.Secret.SecretName, meta.GetOptions{})
			if err != nil {
				return "", err
			}
			folder = k.path(string(pod.UID) + name)
			for _, item := range volume.Secret.Items {
				_ = os.MkdirAll(folder, 0o700) // If it fails, so does the write.
				if err := os.WriteFile(filepath.Join(folder, item.Path), secret.Data[item.Key], 0o600); err != nil {
					return "", err
				}
			}
		default:
			claim, err := k.CoreV1().PersistentVolumeClaims(pod.Namespace).Get(ctx, volume.PersistentVolumeClaim.ClaimName, meta.GetOptions{})
			if err != nil {
				return "", err
			}
			folder = k.path(claim.Spec.VolumeName)
		}
	}
	return folder, os.MkdirAll(folder, 0o700)
}

func (k *kubelet) valueOf(ctx context.Context, pod *core.Pod, variable core.EnvVar) (string, error) {
	switch from := variable.ValueFrom; {
	case from == nil:
		return variable.Value, nil
	case from.SecretKeyRef != nil:
		secret, err := k.CoreV1().Secrets(pod.Namespace).Get(ctx, from.SecretKeyRef.Name, meta.GetOptions{})
		return string(secret.Data[from.SecretKeyRef.Key]), err
	case from.ConfigMapKeyRef != nil:
		settings, err := k.CoreV1().ConfigMaps(pod.Namespace).Get(ctx, from.ConfigMapKeyRef.Name, meta.GetOptions{})
		return settings.Data[from.ConfigMapKeyRef.Key], err
	case from.FieldRef.FieldPath == "metadata.name":
		return pod.Name, nil
	}
	return pod.Labels[core.LabelTopologyZone], nil
}
