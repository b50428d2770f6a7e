// Package kube reads and creates ConfigMaps, from inside a pod. Two calls are not worth Kubernetes' own client.
package kube

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/brightgate/tutti/internal/network/auth"
)

// account is where a pod finds the credentials of its service account.
const account = "/var/run/secrets/kubernetes.io/serviceaccount/"

// ErrNotFound means that Kubernetes itself has said that there is no such ConfigMap.
var ErrNotFound = errors.New("no such ConfigMap")

// ConfigMaps are those of the pod's namespace.
type ConfigMaps struct {
	url, token string
	client     *http.Client
}

// InPod returns the ConfigMaps that the pod's service account can use.
func InPod() (*ConfigMaps, error) {
	host, port := os.Getenv("KUBERNETES_SERVICE_HOST"), os.Getenv("KUBERNETES_SERVICE_PORT")
	if host == "" {
		return nil, errors.New("this runs only in a pod, as deploy/kubernetes/init.yaml does it; elsewhere use `tutti init`")
	}
	token, noToken := os.ReadFile(account + "token")
	namespace, noNamespace := os.ReadFile(account + "namespace")
	authority, noAuthority := auth.WatchAuthority(account + "ca.crt")
	if err := errors.Join(noToken, noNamespace, noAuthority); err != nil {
		return nil, fmt.Errorf("the pod needs a service account: %w", err)
	}
	return &ConfigMaps{
		url:    fmt.Sprintf("https://%s/api/v1/namespaces/%s/configmaps", net.JoinHostPort(host, port), bytes.TrimSpace(namespace)),
		token:  strings.TrimSpace(string(token)),
		client: &http.Client{Timeout: 30 * time.Second, Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: authority.Get()}}},
	}, nil
}

// Get returns a ConfigMap's data.
func (c *ConfigMaps) Get(ctx context.Context, name string) (map[string]string, error) {
	return c.call(ctx, http.MethodGet, c.url+"/"+url.PathEscape(name), nil)
}

// Create makes a ConfigMap, and fails if there is one of that name. It is not immutable, since a kubelet
// would then go on giving its data to new pods after it had been deleted and made again.
func (c *ConfigMaps) Create(ctx context.Context, name string, data map[string]string) error {
	body, err := json.Marshal(map[string]any{
		"apiVersion": "v1", "kind": "ConfigMap", "metadata": map[string]string{"name": name}, "data": data,
	})
	if err == nil {
		_, err = c.call(ctx, http.MethodPost, c.url, body)
	}
	return err
}

func (c *ConfigMaps) call(ctx context.Context, method, target string, body []byte) (map[string]string, error) {
	req, err := http.NewRequestWithContext(ctx, method, target, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	req.Header.Set("Authorization", "Bearer "+c.token)
	req.Header.Set("Content-Type", "application/json")
	res, err := c.client.Do(req)
	if err != nil {
		return nil, err
	}
	defer res.Body.Close()
	// The answer is a ConfigMap, or else a Status.
	var answer struct {
		Data            map[string]string
		Reason, Message string
	}
	switch err := json.NewDecoder(res.Body).Decode(&answer); {
	case res.StatusCode == http.StatusNotFound && answer.Reason == "NotFound":
		return nil, ErrNotFound
	case res.StatusCode >= http.StatusMultipleChoices:
		return nil, fmt.Errorf("the API server answered %s: %s", res.Status, answer.Message)
	default:
		return answer.Data, err
	}
}
