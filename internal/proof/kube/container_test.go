//go:build kubernetes && linux

package kube

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
)

// podObject has the fields of a Pod that the chart uses.
type podObject struct {
	Metadata struct {
		Name, UID, DeletionTimestamp string
		Labels                       map[string]string
	}
	Spec struct {
		NodeName, Hostname, Subdomain, RestartPolicy string
		SecurityContext                              struct{ RunAsUser, RunAsGroup, FSGroup int }
		Volumes                                      []volume
		Containers                                   [1]container
	}
}

type container struct {
	Args []string
	Env  []struct {
		Name, Value string
		ValueFrom   struct {
			FieldRef     struct{ FieldPath string }
			SecretKeyRef *struct{ Name, Key string }
		}
	}
	EnvFrom        []struct{ ConfigMapRef struct{ Name string } } // all optional
	Resources      struct{ Limits struct{ Memory string } }
	VolumeMounts   []struct{ Name, MountPath string }
	ReadinessProbe *struct {
		HTTPGet struct {
			Scheme, Path string
			Port         int
		}
	}
}

type volume struct {
	Name                  string
	Secret                *secretSource
	ConfigMap             *struct{ Name string }
	Projected             struct{ Sources []volume }
	EmptyDir              *struct{}
	PersistentVolumeClaim *struct{ ClaimName string }
}

type secretSource struct {
	Name, SecretName string
	Items            []struct{ Key, Path string }
}

// sandbox is a pod's root directory: the image's program, the pod's volumes, and the few files of /etc and /proc that it reads.
type sandbox struct {
	*controlPlane
	podObject
	root, ip, entrypoint string
	env                  []string
	// claims maps where each persistent volume is now to where it is kept between pods.
	claims map[string]string
}

// prepare fails, as a kubelet does, while a Secret is missing.
func (s *sandbox) prepare() error {
	c := s.Spec.Containers[0]
	fields := map[string]string{"metadata.name": s.Metadata.Name, "spec.nodeName": s.Spec.NodeName, "status.podIP": s.ip}
	for name, value := range s.Metadata.Labels {
		fields["metadata.labels['"+name+"']"] = value
	}
	s.env = nil
	for _, source := range c.EnvFrom {
		data, _ := s.configMap(source.ConfigMapRef.Name)
		for name, value := range data {
			s.env = append(s.env, name+"="+value)
		}
	}
	for _, e := range c.Env {
		value := cmp.Or(e.Value, fields[e.ValueFrom.FieldRef.FieldPath])
		if ref := e.ValueFrom.SecretKeyRef; ref != nil {
			data, err := s.secret(ref.Name)
			if err != nil {
				return err
			}
			value = string(data[ref.Key])
		}
		s.env = append(s.env, e.Name+"="+value)
	}
	for _, mount := range c.VolumeMounts {
		i := slices.IndexFunc(s.Spec.Volumes, func(v volume) bool { return v.Name == mount.Name })
		if err := s.mount(s.Spec.Volumes[i], s.root+mount.MountPath); err != nil {
			return err
		}
	}
	number := strings.TrimRight(c.Resources.Limits.Memory, "MGi")
	limit := must(strconv.Atoi(number)) << map[string]int{"Mi": 20, "Gi": 30}[c.Resources.Limits.Memory[len(number):]]
	for path, text := range map[string]string{
		"/etc/nsswitch.conf": "hosts: files\n",
		"/etc/hosts":         "",
		// With one boot for all, only the choice of volume can end a disk mark's life.
		"/proc/sys/kernel/random/boot_id": "boot",
		"/proc/self/cgroup":               "0::/\n",
		"/proc/self/mountinfo":            "30 23 0:26 / /sys/fs/cgroup ro - cgroup2 cgroup2 rw\n",
		"/sys/fs/cgroup/memory.max":       strconv.Itoa(limit),
	} {
		writeFile(s.root+path, text)
	}
	return errors.Join(os.MkdirAll(filepath.Dir(s.root+s.entrypoint), 0o755), os.Link(s.path("image", s.entrypoint), s.root+s.entrypoint))
}

func (s *sandbox) secret(name string) (map[string][]byte, error) {
	var secret struct{ Data map[string][]byte }
	err := s.api(http.MethodGet, namespace+"/secrets/"+name, "", &secret)
	return secret.Data, err
}

func (s *sandbox) configMap(name string) (map[string]string, error) {
	var config struct{ Data map[string]string }
	err := s.api(http.MethodGet, namespace+"/configmaps/"+name, "", &config)
	return config.Data, err
}

func (s *sandbox) mount(v volume, dir string) (err error) {
	switch {
	case v.Secret != nil:
		var data map[string][]byte
		data, err = s.secret(cmp.Or(v.Secret.Name, v.Secret.SecretName))
		for _, item := range v.Secret.Items {
			writeFile(filepath.Join(dir, item.Path), string(data[item.Key]))
		}
		if v.Secret.Items == nil {
			for name, text := range data {
				writeFile(filepath.Join(dir, name), string(text))
			}
		}
	case v.ConfigMap != nil:
		var data map[string]string
		data, err = s.configMap(v.ConfigMap.Name)
		for name, text := range data {
			writeFile(filepath.Join(dir, name), text)
		}
	case v.EmptyDir != nil:
		s.makeWritable(dir)
	case v.PersistentVolumeClaim != nil && s.claims[dir] == "":
		var claim struct{ Spec struct{ VolumeName string } }
		if err := s.api(http.MethodGet, namespace+"/persistentvolumeclaims/"+v.PersistentVolumeClaim.ClaimName, "", &claim); err != nil {
			return err
		}
		s.claims[dir] = s.path("volumes", claim.Spec.VolumeName)
		s.makeWritable(s.claims[dir])
		must(0, errors.Join(os.MkdirAll(filepath.Dir(dir), 0o755), os.Rename(s.claims[dir], dir)))
	}
	for _, source := range v.Projected.Sources {
		err = errors.Join(err, s.mount(source, dir))
	}
	return err
}

func (s *sandbox) makeWritable(dir string) {
	must(0, errors.Join(os.MkdirAll(dir, 0o755), os.Chmod(dir, 0o770)))
	if os.Getuid() == 0 {
		must(0, os.Chown(dir, 0, s.Spec.SecurityContext.FSGroup))
	}
}

func (s *sandbox) releaseVolumes() {
	for mounted, kept := range s.claims {
		must(0, os.Rename(mounted, kept))
	}
}

// process returns the container's command. Pods share the test's network, so one that listens on every address gets its own instead.
func (s *sandbox) process() *exec.Cmd {
	replacements := []string{"=:", "=" + s.ip + ":"}
	for _, variable := range s.env {
		name, value, _ := strings.Cut(variable, "=")
		replacements = append(replacements, "$("+name+")", value)
	}
	cmd := s.command(s.entrypoint)
	for _, arg := range s.Spec.Containers[0].Args {
		cmd.Args = append(cmd.Args, strings.NewReplacer(replacements...).Replace(arg))
	}
	cmd.Dir, cmd.Env, cmd.SysProcAttr.Chroot = "/", s.env, s.root
	if user := s.Spec.SecurityContext; os.Getuid() == 0 {
		cmd.SysProcAttr.Credential = &syscall.Credential{Uid: uint32(user.RunAsUser), Gid: uint32(user.RunAsGroup)}
	} else {
		cmd.SysProcAttr.Cloneflags = syscall.CLONE_NEWUSER
		cmd.SysProcAttr.UidMappings = []syscall.SysProcIDMap{{ContainerID: user.RunAsUser, HostID: os.Getuid(), Size: 1}}
		cmd.SysProcAttr.GidMappings = []syscall.SysProcIDMap{{ContainerID: user.RunAsGroup, HostID: os.Getgid(), Size: 1}}
	}
	return cmd
}

func (s *sandbox) probe() bool {
	probe := s.Spec.Containers[0].ReadinessProbe
	if probe == nil {
		return true
	}
	_, err := call(http.MethodGet, fmt.Sprintf("%s://%s:%d%s", probe.HTTPGet.Scheme, s.ip, probe.HTTPGet.Port, probe.HTTPGet.Path), "", "")
	return err == nil
}
