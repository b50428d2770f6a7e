package kube

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestAConfigMapCanBeMadeAgainWithOtherData(t *testing.T) {
	api := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		if strings.Contains(string(body), "immutable") {
			t.Errorf("kubelets would never read another ConfigMap of this name: %s", body)
		}
		w.WriteHeader(http.StatusCreated)
		w.Write(body)
	}))
	defer api.Close()
	if err := (&ConfigMaps{url: api.URL, client: api.Client()}).Create(t.Context(), "tutti-cluster", nil); err != nil {
		t.Error(err)
	}
}
