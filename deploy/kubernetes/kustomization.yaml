# docs/kubernetes.md says how to use these, and what has not been tried on a real cluster.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources:
  - nodes.yaml
  - init.yaml
images:
  - name: tutti
    newName: registry.example.com/tutti # Build deploy/Dockerfile, and push it to your own registry.
    newTag: 0.6.0
