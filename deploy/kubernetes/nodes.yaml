# A node keeps its DNS name for life, so choose the namespace and the domain before the first start.
apiVersion: v1
kind: ConfigMap
metadata: {name: tutti-settings, namespace: tutti}
data:
  TUTTI_DATA: /var/lib/tutti/data
  TUTTI_JOIN: tutti-0.tutti.tutti.svc.cluster.local,tutti-1.tutti.tutti.svc.cluster.local,tutti-2.tutti.tutti.svc.cluster.local
---
apiVersion: v1
kind: Service
metadata: {name: tutti, namespace: tutti}
spec:
  clusterIP: None
  # A node is ready only once the others have dialled it, so its name must come first.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: tutti}
  ports:
    - {name: client, port: 7379}
    - {name: peer, port: 7380}
    - {name: https, port: 7381}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: tutti, namespace: tutti}
spec:
  # Five peers can spare two. The second is kept for a failure.
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: tutti}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: tutti, namespace: tutti}
spec:
  serviceName: tutti
  replicas: 6
  # No node is ready without the others, so they must all start together.
  podManagementPolicy: Parallel
  # Under that policy, a rolling update deletes a pod even while others are down. docs/kubernetes.md has the safe way to roll.
  updateStrategy: {type: OnDelete}
  persistentVolumeClaimRetentionPolicy: {whenDeleted: Retain, whenScaled: Retain}
  selector:
    matchLabels: {app.kubernetes.io/name: tutti}
  template:
    metadata:
      labels: {app.kubernetes.io/name: tutti}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 130
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: tutti}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app.kubernetes.io/name: tutti}
      initContainers:
        # This runs once for each pod. So a node that has been removed stays out, and a later pod joins as a new one.
        - name: prepare
          image: tutti
          args: [kubernetes, prepare]
          envFrom:
            - configMapRef: {name: tutti-settings}
          securityContext: &confined
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/tutti}
      containers:
        - name: node
          image: tutti
          args:
            - serve
            - --name=$(POD)
            - --listen=:7379
            - --advertise=$(POD).tutti.tutti.svc.cluster.local:7379
            - --credentials=/etc/tutti
            - --runtime-dir=/run/tutti/node
          envFrom:
            - configMapRef: {name: tutti-settings}
            # Once the Job has made this, its TUTTI_JOIN wins. That has the cluster's name, so a node founds no other.
            - configMapRef: {name: tutti-cluster, optional: true}
          env:
            - name: POD
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            # This needs the machine's label to have been copied to the pod.
            - name: TUTTI_ZONE
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}
            # Go heeds only a limit. Without this, a node would size its locks and its limits on floods for the whole machine.
            - name: GOMAXPROCS
              valueFrom:
                resourceFieldRef: {resource: requests.cpu}
            # The node remembers its cluster here. That lasts as long as the pod, and a later one has the name in TUTTI_JOIN.
            - {name: XDG_STATE_HOME, value: /run/tutti/state}
            # These are for commands under kubectl exec.
            - {name: TUTTI_CA, value: /etc/tutti/ca.crt}
            - {name: TUTTI_PASSWORD_FILE, value: /etc/tutti/admin.password}
            - {name: XDG_CACHE_HOME, value: /run/tutti}
          ports:
            - {name: client, containerPort: 7379}
            - {name: peer, containerPort: 7380}
            - {name: https, containerPort: 7381}
          # There is no liveness probe. A node that hangs loses its leaderships anyway, and one that is loading must not be killed.
          readinessProbe:
            httpGet: {path: /readyz, port: https, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
          # A limit on CPU would pause the node, and so cost it its leases.
          resources:
            requests: {cpu: "2", memory: 8Gi}
            limits: {memory: 8Gi}
          securityContext: *confined
          volumeMounts:
            - {name: data, mountPath: /var/lib/tutti}
            - {name: runtime, mountPath: /run/tutti}
            - {name: imports, mountPath: /tmp}
            - {name: credentials, mountPath: /etc/tutti, readOnly: true}
      volumes:
        - name: runtime
          emptyDir: {medium: Memory}
        # "tutti import" keeps a copy of its file here, which must not take the node's memory.
        - name: imports
          emptyDir: {}
        - name: credentials
          projected:
            sources:
              - secret: {name: tutti-tls}
              - secret: {name: tutti-passwords}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 16Gi}
