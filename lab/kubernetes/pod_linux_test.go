package kubernetes

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	core "k8s.io/api/core/v1"
)

// A pod is run as the kubelet would, as far as the manifests need.
type pod struct {
	*cluster
	name string
	core.PodTemplateSpec
	ip      netip.Addr
	network string
	// volumes has the directory of each.
	volumes map[string]string

	// main is the container that runs Tutti, and root and env are its own.
	main    core.Container
	root    string
	env     map[string]string
	process *exec.Cmd
}

// startPod runs the init containers, and starts the first container that is to go on running.
func (c *cluster) startPod(name string, template core.PodTemplateSpec, ip netip.Addr, claims map[string]string) *pod {
	c.pods++
	p := &pod{cluster: c, name: name, PodTemplateSpec: template, ip: ip, network: fmt.Sprint("pod", c.pods), volumes: claims}
	c.system("ip netns add %s", p.network)
	// An IP address keeps its hardware address, so that it needs no ARP to pass to another pod.
	c.system("ip link add name %s master br0 up type veth peer name eth0 netns %[1]s address 02:00:00:00:00:%02x", p.network, ip.As4()[3])
	c.system("ip -n %s address add %s/24 dev eth0", p.network, ip)
	c.system("ip -n %s link set eth0 up", p.network)
	c.system("ip -n %s link set lo up", p.network)
	for _, v := range p.Spec.Volumes {
		p.volumes[v.Name] = p.makeVolume(v)
	}
	for i, container := range slices.Concat(p.Spec.InitContainers, p.Spec.Containers) {
		p.main = container
		p.root = p.makeRoot()
		p.setEnvironment()
		if p.start(); i == len(p.Spec.InitContainers) || container.RestartPolicy != nil {
			break
		}
		must(c.t, p.process.Wait())
	}
	return p
}

func (p *pod) makeVolume(v core.Volume) string {
	dir := p.newDir()
	if v.EmptyDir != nil {
		if v.EmptyDir.Medium == core.StorageMediumMemory {
			must(p.t, syscall.Mount("tmpfs", dir, "tmpfs", 0, ""))
		}
		return dir
	}
	for _, source := range v.Projected.Sources {
		files := p.secrets[source.Secret.Name]
		if source.Secret.Items == nil {
			p.write(dir, files)
		}
		for _, item := range source.Secret.Items {
			p.write(dir, map[string][]byte{item.Path: files[item.Key]})
		}
	}
	return dir
}

// makeRoot returns a root directory in which the container's user can write only to its volumes.
func (p *pod) makeRoot() string {
	root := p.newDir()
	must(p.t, os.Chmod(root, 0o755))
	must(p.t, os.Link(p.binary, root+"/tutti"))
	p.write(root+"/etc", map[string][]byte{"resolv.conf": fmt.Appendf(nil, "nameserver %s\nsearch %s.svc.cluster.local svc.cluster.local cluster.local\noptions ndots:5\n", machineIP, p.set.Namespace)})
	if p.Spec.ServiceAccountName != "" {
		p.write(root+"/var/run/secrets/kubernetes.io/serviceaccount", p.api.account)
	}
	p.write(root+"/proc", nil)
	must(p.t, syscall.Mount("proc", root+"/proc", "proc", 0, ""))
	for _, mount := range p.main.VolumeMounts {
		p.write(root+mount.MountPath, nil)
		must(p.t, syscall.Mount(p.volumes[mount.Name], root+mount.MountPath, "", syscall.MS_BIND, ""))
	}
	return root
}

func (p *pod) setEnvironment() {
	// The variables of Services are here even for pods that turn them off, since a copy of the manifests may not.
	p.env = map[string]string{
		"KUBERNETES_SERVICE_HOST": machineIP, "KUBERNETES_SERVICE_PORT": "443",
		"TUTTI_PORT": "tcp://10.96.0.7:7379", "TUTTI_PEER_PORT": "tcp://10.96.0.8:7380", "TUTTI_HTTP_PORT": "tcp://10.96.0.9:7381",
	}
	configMap := func(name string, optional *bool) map[string]string {
		data := p.api.data(name)
		if data == nil && (optional == nil || !*optional) {
			p.t.Fatalf("%s would wait for the ConfigMap %s", p.name, name)
		}
		return data
	}
	for _, from := range p.main.EnvFrom {
		maps.Copy(p.env, configMap(from.ConfigMapRef.Name, from.ConfigMapRef.Optional))
	}
	fields := map[string]string{"metadata.name": p.name}
	for label, value := range p.Labels {
		fields["metadata.labels['"+label+"']"] = value
	}
	for _, v := range p.main.Env {
		switch from := v.ValueFrom; {
		case from == nil:
			p.env[v.Name] = p.expand(v.Value)
		case from.FieldRef != nil:
			p.env[v.Name] = fields[from.FieldRef.FieldPath]
		case from.ResourceFieldRef != nil:
			p.env[v.Name] = map[string]string{"requests.cpu": fmt.Sprint(p.main.Resources.Requests.Cpu().Value())}[from.ResourceFieldRef.Resource]
		default:
			p.env[v.Name] = configMap(from.ConfigMapKeyRef.Name, from.ConfigMapKeyRef.Optional)[from.ConfigMapKeyRef.Key]
		}
	}
}

func (p *pod) expand(text string) string {
	return regexp.MustCompile(`\$\(\w+\)`).ReplaceAllStringFunc(text, func(use string) string { return cmp.Or(p.env[use[2:len(use)-1]], use) })
}

// command is for kubectl exec, too.
func (p *pod) command(args ...string) *exec.Cmd {
	chroot, err := exec.LookPath("chroot")
	must(p.t, err)
	user := fmt.Sprintf("--userspec=%d:%d", *p.Spec.SecurityContext.RunAsUser, *p.Spec.SecurityContext.RunAsGroup)
	cmd := exec.Command("ip", "netns", "exec", p.network, chroot, user, p.root, "/tutti")
	for _, arg := range args {
		cmd.Args = append(cmd.Args, p.expand(arg))
	}
	cmd.Env = slices.Clone(p.settings)
	for name, value := range p.env {
		cmd.Env = append(cmd.Env, name+"="+value)
	}
	return cmd
}

// start starts the container, or starts it again.
func (p *pod) start() {
	log, err := os.OpenFile(filepath.Join(p.dir, p.name+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	must(p.t, err)
	defer log.Close()
	p.process = p.command(p.main.Args...)
	p.process.Stdout, p.process.Stderr = log, log
	must(p.t, p.process.Start())
}

// stop returns the container's exit status.
func (p *pod) stop(signal syscall.Signal) int {
	p.process.Process.Signal(signal) // It may have exited.
	return p.wait()
}

func (p *pod) wait() int {
	p.process.Wait()
	return p.process.ProcessState.ExitCode()
}

// delete ends the pod. Packets for its address then vanish.
func (p *pod) delete() {
	p.stop(syscall.SIGTERM)
	p.system("ip link delete %s", p.network)
}

// probe returns why the pod is not ready, or nil.
func (p *pod) probe() error {
	_, err := p.get("", p.main.ReadinessProbe.HTTPGet.Path)
	return err
}

// get calls the port of the probe. The login is empty, or USER:PASSWORD@.
func (p *pod) get(login, path string) ([]byte, error) {
	probe := p.main.ReadinessProbe
	port := slices.IndexFunc(p.main.Ports, func(port core.ContainerPort) bool { return port.Name == probe.HTTPGet.Port.StrVal })
	kubelet := http.Client{
		Timeout:   time.Duration(probe.TimeoutSeconds) * time.Second,
		Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true},
	}
	res, err := kubelet.Get(fmt.Sprintf("%s://%s%s:%d%s", strings.ToLower(string(probe.HTTPGet.Scheme)), login, p.ip, p.main.Ports[port].ContainerPort, path))
	if err != nil {
		return nil, err
	}
	defer res.Body.Close()
	body, err := io.ReadAll(res.Body)
	if res.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s of %s: %s", path, p.name, body)
	}
	return body, err
}
