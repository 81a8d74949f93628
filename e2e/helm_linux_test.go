package e2e

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"go.yaml.in/yaml/v3"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/bench/network"
	"tuvalo.example/spectator/internal/testing/testenv"
)

const (
	chartDirectory = "../deploy/helm/tuvalo"
	chartDomain    = "watch.example.com"
	chartNamespace = "video"
)

type kubernetesProbe struct{ HTTPGet struct{ Port, Path string } }

type kubernetesContainer struct {
	Name, Image string
	Args        []string
	Env         []struct {
		Name, Value string
		ValueFrom   struct{ FieldRef struct{ FieldPath string } }
	}
	Ports []struct {
		Name          string
		ContainerPort int
	}
	ReadinessProbe, LivenessProbe kubernetesProbe
	Lifecycle                     struct {
		PreStop struct{ Sleep struct{ Seconds int } }
	}
	SecurityContext struct {
		Privileged, ReadOnlyRootFilesystem bool
		Capabilities                       struct{ Add, Drop []string }
	}
	VolumeMounts []struct {
		Name, MountPath string
		ReadOnly        bool
	}
}

type kubernetesPodSpec struct {
	HostNetwork                   bool
	TerminationGracePeriodSeconds int
	SecurityContext               struct{ RunAsUser, RunAsGroup, FSGroup int }
	InitContainers, Containers    []kubernetesContainer
	Volumes                       []struct {
		Name   string
		Secret struct {
			SecretName  string
			DefaultMode os.FileMode
		}
	}
}

// kubernetesObject has the fields of a StatefulSet and of a HorizontalPodAutoscaler.
type kubernetesObject struct {
	Kind     string
	Metadata struct{ Name string }
	Spec     struct {
		Replicas, MinReplicas int
		ServiceName           string
		Template              struct{ Spec kubernetesPodSpec }
		VolumeClaimTemplates  []struct{ Metadata struct{ Name string } }
	}
}

// renderChart returns the objects of the release tuvalo by KIND/NAME.
func renderChart(t *testing.T, values map[string]any) (map[string]kubernetesObject, error) {
	valuesPath := filepath.Join(t.TempDir(), "values.json")
	testenv.RequireNoError(t, os.WriteFile(valuesPath, testenv.Must(json.Marshal(values))(t), 0o644))
	output, err := runRenderer(t, chartDirectory, "helm", "template", "tuvalo", ".", "--namespace="+chartNamespace, "--values="+valuesPath)
	objects := map[string]kubernetesObject{}
	for decoder := yaml.NewDecoder(bytes.NewReader(output)); ; {
		var document any
		if decodeError := decoder.Decode(&document); errors.Is(decodeError, io.EOF) {
			return objects, err
		} else if decodeError != nil {
			return nil, decodeError
		}
		var object kubernetesObject // JSON matches the fields without tags
		testenv.RequireNoError(t, json.Unmarshal(testenv.Must(json.Marshal(document))(t), &object))
		objects[object.Kind+"/"+object.Metadata.Name] = object
	}
}

var variableReference = regexp.MustCompile(`\$\$|\$\(\w+\)`)

// expandContainer resolves field references, $(NAME) and $$ as the kubelet does.
func expandContainer(spec *kubernetesContainer, fields map[string]string) (arguments, environment []string) {
	replacements := map[string]string{"$$": "$"}
	expand := func(text string) string {
		return variableReference.ReplaceAllStringFunc(text, func(reference string) string { return cmp.Or(replacements[reference], reference) })
	}
	for _, variable := range spec.Env {
		value := cmp.Or(fields[variable.ValueFrom.FieldRef.FieldPath], expand(variable.Value))
		replacements["$("+variable.Name+")"], environment = value, append(environment, variable.Name+"="+value)
	}
	for _, argument := range spec.Args {
		arguments = append(arguments, expand(argument))
	}
	return arguments, environment
}

// helmRelease stands in for Kubernetes. It puts the pod with ordinal N of each role on machine N.
type helmRelease struct {
	*containerCluster
	objects  map[string]kubernetesObject
	machines []*network.Namespace
	// secretPaths and claimPaths hold directories by the name of their object.
	secretPaths, claimPaths map[string]string
	probeURLs               []string
}

// mountSecret copies a Secret with the ownership and modes of a pod's volume.
func (h *helmRelease) mountSecret(name string, groupID int, mode os.FileMode) string {
	volume := h.createVolume(fmt.Sprint("0:", groupID), 0o755|os.ModeSetgid)
	for _, entry := range testenv.Must(os.ReadDir(h.secretPaths[name]))(h.t) {
		content := readText(h.t, h.secretPaths[name], entry.Name())
		testenv.RequireNoError(h.t, os.WriteFile(filepath.Join(volume, entry.Name()), []byte(content), mode))
	}
	return volume
}

func (h *helmRelease) listVolumes(set *kubernetesObject, podName string) map[string]string {
	pod, paths := &set.Spec.Template.Spec, map[string]string{}
	for _, volume := range pod.Volumes {
		paths[volume.Name] = h.mountSecret(volume.Secret.SecretName, pod.SecurityContext.FSGroup, volume.Secret.DefaultMode)
	}
	for _, template := range set.Spec.VolumeClaimTemplates {
		claim := template.Metadata.Name + "-" + podName
		if h.claimPaths[claim] == "" {
			h.claimPaths[claim] = h.createVolume(fmt.Sprint("0:", pod.SecurityContext.FSGroup), 0o775|os.ModeSetgid)
		}
		paths[template.Metadata.Name] = h.claimPaths[claim]
	}
	return paths
}

// createPod runs the init containers, and adds the main one as a node. A pod outside the host's network gets a new address.
func (h *helmRelease) createPod(set *kubernetesObject, ordinal int) {
	pod, podName, machine := &set.Spec.Template.Spec, fmt.Sprint(set.Metadata.Name, "-", ordinal), h.machines[ordinal]
	if !pod.HostNetwork {
		machine = h.addMachine()
	}
	fields := map[string]string{"metadata.name": podName, "spec.nodeName": fmt.Sprint("machine-", ordinal), "status.podIP": machine.Address.String()}
	volumePaths := h.listVolumes(set, podName)
	for index, spec := range slices.Concat(pod.InitContainers, pod.Containers) {
		security := &spec.SecurityContext
		if !security.Privileged && !slices.Equal(security.Capabilities.Drop, []string{"ALL"}) {
			h.t.Fatalf("container %s of %s does not drop all capabilities", spec.Name, podName)
		}
		c := &container{
			name: podName + "-" + spec.Name, image: spec.Image, user: fmt.Sprint(pod.SecurityContext.RunAsUser, ":", pod.SecurityContext.RunAsGroup),
			capabilities: security.Capabilities.Add, isPrivileged: security.Privileged, isReadOnly: security.ReadOnlyRootFilesystem, machine: machine,
			stopDelay:   time.Duration(spec.Lifecycle.PreStop.Sleep.Seconds) * time.Second,
			gracePeriod: time.Duration(pod.TerminationGracePeriodSeconds) * time.Second,
		}
		c.arguments, c.environment = expandContainer(&spec, fields)
		for _, mount := range spec.VolumeMounts {
			c.mounts = append(c.mounts, containerMount{volumePaths[mount.Name], mount.MountPath, mount.ReadOnly})
		}
		if index < len(pod.InitContainers) {
			h.runContainer(c)
			continue
		}
		h.addNode(c)
		h.probeURLs = append(h.probeURLs, spec.ReadinessProbe.formatURL(&spec, machine.Address), spec.LivenessProbe.formatURL(&spec, machine.Address))
	}
}

func (p kubernetesProbe) formatURL(spec *kubernetesContainer, podAddress netip.Addr) string {
	portNumbers := map[string]int{}
	for _, port := range spec.Ports {
		portNumbers[port.Name] = port.ContainerPort
	}
	return fmt.Sprintf("http://%v:%d%s", podAddress, portNumbers[p.HTTPGet.Port], p.HTTPGet.Path)
}

func (h *helmRelease) createPods() {
	for _, set := range h.objects {
		if set.Kind == "StatefulSet" {
			for ordinal := range cmp.Or(set.Spec.Replicas, h.objects["HorizontalPodAutoscaler/"+set.Metadata.Name].Spec.MinReplicas) {
				h.createPod(&set, ordinal)
			}
		}
	}
}

func TestHelmChartRunsAWholeCluster(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	objects := testenv.Must(renderChart(t, map[string]any{
		"domain": chartDomain, "publicCertificateSecret": "public",
		"env": map[string]string{"HTTPS_PROXY": closedProxyURL},
	}))(t)
	r, credentials := newContainerRuntime(t), t.TempDir()
	testenv.RequireNoError(t, auth.CreateCredentials(credentials, []string{chartDomain, "*." + chartDomain}))
	token := testenv.Must(testenv.Must(auth.LoadMinter(credentials))(t).Mint(auth.ScopeAdmin, auth.AnyMatch, time.Hour))(t)
	h := &helmRelease{objects: objects, secretPaths: map[string]string{"public": t.TempDir()}, claimPaths: map[string]string{}}
	for _, role := range cluster.Roles {
		h.secretPaths["tuvalo-"+string(role)] = filepath.Join(credentials, string(role))
	}
	for _, name := range []string{"tls.crt", "tls.key"} {
		testenv.RequireNoError(t, os.Link(filepath.Join(credentials, "relay/node.pem"), filepath.Join(h.secretPaths["public"], name)))
	}

	var relayURLs []string
	coordinators := objects["StatefulSet/tuvalo-coordinator"]
	for ordinal := range coordinators.Spec.Replicas {
		machine, publicName := r.addMachine(), fmt.Sprintf("machine-%d.%s", ordinal, chartDomain)
		r.addHostName(publicName, machine)
		r.addHostName(fmt.Sprintf("%s-%d.%s.%s.svc", coordinators.Metadata.Name, ordinal, coordinators.Spec.ServiceName, chartNamespace), machine)
		h.machines, relayURLs = append(h.machines, machine), append(relayURLs, "https://"+publicName)
	}
	h.containerCluster = r.newCluster(strings.Join(relayURLs, ","), token, []byte(readText(t, credentials, auth.CAFile)))
	h.createPods()
	h.startNodes()
	for _, probeURL := range h.probeURLs {
		r.waitForProbe(probeURL)
	}
	h.checkLifeCycle(h.machines[0].Address.String()+":1935", h.createPods)
}

func TestHelmChartKeepsValuesAsText(t *testing.T) {
	values := map[string]string{
		"TUVALO_WEBHOOK_URL": "https://a.example/?b=$(POD_IP)&c=$$#d: {{ .Release.Name }}", "TUVALO_SITE": "no", "TUVALO_MAX_VIEWERS": "010000000",
		"MULTILINE": "'a\"\\\n---\nkind: Pod é", "TUVALO_PUBLIC_DEVICE": "",
	}
	objects := testenv.Must(renderChart(t, map[string]any{
		"domain": chartDomain, "image": map[string]string{"tag": "1.10"},
		"env": map[string]string{"TUVALO_SITE": "other", "TUVALO_PUBLIC_DEVICE": "eth1"}, "relay": map[string]any{"env": values},
	}))(t)
	spec := objects["StatefulSet/tuvalo-relay"].Spec.Template.Spec.Containers[0]
	testenv.RequireEqual(t, "image", spec.Image, "tuvalo:1.10")
	_, environment := expandContainer(&spec, map[string]string{"status.podIP": hubAddress})
	for name, value := range values {
		if !slices.Contains(environment, name+"="+value) {
			t.Errorf("the environment %q lacks %s=%q", environment, name, value)
		}
	}
}

func TestHelmChartPassesLintAndNamesInvalidValues(t *testing.T) {
	testenv.Must(runRenderer(t, chartDirectory, "helm", "lint", ".", "--strict", "--set=domain="+chartDomain))(t)
	for expected, values := range map[string]map[string]any{
		"set domain":            {},
		"/domain":               {"domain": "https://" + chartDomain},
		"relays":                {"domain": chartDomain, "relays": map[string]int{"replicas": 4}},
		"/coordinator/replicas": {"domain": chartDomain, "coordinator": map[string]int{"replicas": 2}},
		"'replicas'":            {"domain": chartDomain, "coordinator": map[string]any{"replicas": nil}},
		"/archive/port":         {"domain": chartDomain, "archive": map[string]int{"port": 8083}},
		"/origin/service":       {"domain": chartDomain, "origin": map[string]any{"service": map[string]string{"type": "LoadBalancer"}}},
		"/origin/port":          {"domain": chartDomain, "origin": map[string]int{"port": 443}},
		"/env/TUVALO_SITE":      {"domain": chartDomain, "env": map[string]bool{"TUVALO_SITE": false}},
	} {
		_, err := renderChart(t, values)
		testenv.RequireErrorContains(t, err, expected)
	}
}
